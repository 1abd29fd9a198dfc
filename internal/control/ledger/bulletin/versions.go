package bulletin

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// Versions knows which site versions each node speaks, and raises the site's version.
type Versions struct {
	*persist.Txn
	commits *commitlog.Log
	members *roster.Members
	answers *Answers
	history *History

	began    time.Time
	programs map[process]heardProgram
	raisedIn uint64 // the commit in which this leader last raised the version
}

func NewVersions(tx *persist.Txn, commits *commitlog.Log, members *roster.Members, answers *Answers, history *History, now time.Time) *Versions {
	return &Versions{Txn: tx, commits: commits, members: members, answers: answers, history: history, began: now, programs: map[process]heardProgram{}}
}

// process tells a node from a spare or a stray process that has the same name.
type process struct{ name, address string }

type heardProgram struct {
	id     string
	speaks siteversion.Range
	at     time.Time
}

// Notice returns what nodes may be told of the site's version. It is zero until that version is safe, so that no node
// writes a format which a recovery could take back.
func (ve *Versions) Notice() siteversion.Notice {
	if !ve.commits.Established() || ve.commits.New || ve.commits.Safe().Seq < ve.raisedIn {
		return siteversion.Notice{}
	}
	return siteversion.Notice{Version: ve.Head.SiteVersion, Ledger: ve.Head.ID}
}

// HearProgram records which program has sent a heartbeat, and fails if that program cannot run on this site.
//
// A node may know of a later version than the ledger does, if `recover --lose-data` has gone back behind an upgrade. The
// stores may then have files of that version, so the ledger takes the version up again.
func (ve *Versions) HearProgram(beat *nodeapi.Heartbeat, now time.Time) error {
	ve.Now = now
	key := process{beat.Node.Name(), beat.Node.DataAddr()}
	if _, known := ve.programs[key]; !known && len(ve.programs) >= 2*len(ve.members.ByName) {
		ve.forgetSilent()
	}
	ve.programs[key] = heardProgram{beat.Program, beat.Speaks, now}
	if told := beat.SiteVersion; ve.commits.Current() && told.Ledger == ve.Head.ID && told.Version > ve.Head.SiteVersion {
		ve.raise("ledger", told.Version, ", which "+key.name+" knows from before a recovery")
	}
	if err := beat.Speaks.Check(ve.Head.SiteVersion); err != nil {
		return rpc.ErrSiteVersion.With("%s runs %s, and cannot join: %v", key.name, beat.Program, err)
	}
	return nil
}

func (ve *Versions) forgetSilent() {
	maps.DeleteFunc(ve.programs, func(_ process, p heardProgram) bool { return ve.Now.Sub(p.at) >= tracker.SilentAfter })
}

func (ve *Versions) raise(who string, to siteversion.Version, remark string) {
	ve.raisedIn = ve.commits.Next()
	ve.enter(who, to, remark)
}

// RaiseOutgrown brings a ledger that has just been loaded up to the oldest version that the program speaks, since the
// program cannot write an earlier one's records. The history gets each step, as if the site had taken them one at a time.
// Nodes hear of it once this leader's ledger is established, and so on the stores.
func (ve *Versions) RaiseOutgrown() {
	for ve.Speaks.HasOutgrown(ve.Head.SiteVersion) {
		ve.enter("ledger", ve.Head.SiteVersion+1, ", because a later program has opened the stopped site")
	}
}

func (ve *Versions) enter(who string, to siteversion.Version, remark string) {
	ve.Head.SiteVersion = to
	ve.SaveHead()
	ve.history.Record(who, "upgrade finish", "site version "+strconv.Itoa(int(to))+remark)
}

// NodePrograms lists the nodes that are running, and the silent ones that the site still counts on. A new leader refuses
// until it has heard from all of those, or they have had time to call.
func (ve *Versions) NodePrograms(now time.Time) (nodes []userapi.NodeProgram, _ error) {
	ve.Now = now
	ve.forgetSilent()
	extra := maps.Clone(ve.programs)
	for _, m := range ve.members.Members() {
		key := process{m.Node.Name(), m.Node.DataAddr()}
		p, running := ve.programs[key]
		delete(extra, key)
		needed := m.Standing == model.Present || m.Standing == model.Retired && m.Segments > 0
		if !running && needed && now.Sub(ve.began) < tracker.SilentAfter {
			return nil, rpc.ErrNotReady.With("control has a new leader, which has yet to hear from %s", key.name)
		}
		if running || needed {
			nodes = append(nodes, userapi.NodeProgram{Name: key.name, Address: key.address, Silent: !running, Program: p.id, Speaks: p.speaks})
		}
	}
	members := len(nodes)
	for key, p := range extra {
		nodes = append(nodes, userapi.NodeProgram{Name: key.name, Address: key.address, Program: p.id, Speaks: p.speaks, Extra: true})
	}
	slices.SortFunc(nodes[members:], func(a, b userapi.NodeProgram) int { return strings.Compare(a.Label(), b.Label()) })
	return nodes, nil
}

// FinishUpgrade raises the site's version, and returns it. It changes nothing if the site has that version or a later one.
func (ve *Versions) FinishUpgrade(who string, request userapi.FinishUpgrade, now time.Time) (siteversion.Version, error) {
	ve.Now = now
	if request.To < siteversion.First {
		return 0, rpc.ErrInvalid.With("site versions count from %d", siteversion.First)
	}
	for _, name := range request.Without {
		if ve.members.ByName[name] == nil {
			return 0, rpc.ErrNotFound.With("there is no node %q", name)
		}
	}
	if request.To > ve.Head.SiteVersion {
		// If the mirrors are stalled, the way back would close at a time that nobody chose.
		if err := ve.answers.RefuseUnsafeChange(); err != nil {
			return 0, err
		}
		left, err := ve.checkFinish(request)
		if err != nil {
			return 0, err
		}
		remark := ""
		if len(left) > 0 {
			remark = ", without " + strings.Join(left, ", ")
		}
		ve.raise(who, request.To, remark)
	}
	return ve.Head.SiteVersion, ve.answers.BeginChange()
}

// checkFinish refuses to raise the version while a node may not speak the new one. It returns the silent nodes that the
// operator has left out.
func (ve *Versions) checkFinish(request userapi.FinishUpgrade) (left []string, _ error) {
	if !ve.commits.Established() {
		return nil, rpc.ErrNotReady.With("control has a new leader, which has yet to hear from the stores")
	}
	nodes, err := ve.NodePrograms(ve.Now)
	if err != nil {
		return nil, err
	}
	var old, silent []string
	awaited := false
	for _, n := range nodes {
		if n.Silent {
			silent, awaited = append(silent, n.Name), awaited || !slices.Contains(request.Without, n.Name)
		} else if !n.Speaks.Has(request.To) {
			old = append(old, n.Label())
		}
	}
	switch {
	case len(old) > 0:
		const named = 20
		list := strings.Join(old[:min(len(old), named)], ", ")
		if len(old) > named {
			list += " and " + strconv.Itoa(len(old)-named) + " more"
		}
		return nil, rpc.ErrConflict.With("these nodes run a program that does not speak site version %d: %s. Restart them with one that does", request.To, list)
	case !ve.Speaks.Has(request.To):
		return nil, rpc.ErrConflict.With("control's leader speaks %v. Restart it with a program that speaks site version %d", ve.Speaks, request.To)
	case awaited:
		return nil, rpc.ErrConflict.With("some nodes are silent, so they may still have the old program. Start them, or add `--without %s`. "+
			"A node that is left out is refused until it has the new program, and keeps its files", strings.Join(silent, ","))
	}
	return silent, nil
}
