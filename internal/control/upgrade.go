package control

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// versionState is a copy of what the ledger says of the site's version. Every call reads it, without the ledger's lock.
type versionState struct {
	version siteversion.Version
	notice  siteversion.Notice
}

// copyVersion brings that copy up to date. The caller holds the ledger's lock.
func (l *leader) copyVersion() {
	now := versionState{l.term.Ledger.SiteVersion(), l.term.Ledger.Notice()}
	if last := l.version.Load(); last == nil || *last != now {
		l.version.Store(new(now))
	}
}

// siteVersion is the version in that copy.
func (l *leader) siteVersion() siteversion.Version {
	if site := l.version.Load(); site != nil {
		return site.version
	}
	return 0
}

// checkProgram tells a caller the site's version, and refuses the call if the caller's program does not speak that version.
//
// Any program may read, so that `upgrade check` works, and physicists need not upgrade on the day that the site does.
// Operators' calls are refused, since an older `transfer --free` would free kinds of data that it had not copied. An
// operator's own script states no versions, and is let through. A heartbeat is refused later, by its node's name.
func (l *leader) checkProgram(w http.ResponseWriter, r *http.Request, access rpc.Access) error {
	site, speaks := l.version.Load(), rpc.SpeaksOf(r)
	if site == nil {
		return nil
	}
	rpc.Announce(w.Header(), site.notice)
	if access == rpc.ForReaders || strings.HasPrefix(r.URL.Path, nodeapi.CallHeartbeat.Path) {
		return nil
	}
	if siteversion.Spoken().Check(site.version) != nil {
		return rpc.ErrNotLeader // a node has told of a later version, so this process ends at its own next heartbeat
	}
	if access != rpc.ForNodes && speaks == (siteversion.Range{}) {
		return nil
	}
	if err := speaks.Check(site.version); err != nil {
		return rpc.ErrSiteVersion.With("%v", err)
	}
	return nil
}

// refuseUnknownCall answers a call that a newer program may have. A follower sends the caller on, since the leader may
// already run that program.
func (s *server) refuseUnknownCall(w http.ResponseWriter, r *http.Request) {
	refusal := rpc.ErrNotLeader
	if s.leader.Load() != nil {
		refusal = rpc.ErrNoSuchCall.With("%s does not know the call %s. If a newer version of Kestrel has it, upgrade the site first", s.node.Name(), r.URL.Path)
	}
	s.respond(w, rpc.ForReaders, nil, refusal)
}

// admitProgram is admit, but first refuses a node whose program does not speak the site's version.
func (l *leader) admitProgram(lg *ledger.Ledger, beat *nodeapi.Heartbeat, now time.Time) verdict {
	err := lg.HearProgram(beat, now)
	if err == nil {
		return l.admit(lg, beat, now)
	}
	member, known := lg.Member(beat.Node.Name())
	if at, isReadout := lg.ReadoutAt(beat.Node.Name()); isReadout {
		member.Node = at
	}
	// A program that has site versions ends when it is refused, so its heartbeat must not make the node count as running.
	ends := beat.Speaks != siteversion.Range{}
	return verdict{misfit: err, refused: true, stranger: ends || !known || !member.Node.SameAddress(beat.Node)}
}

func (l *leader) upgrade(c caller, _ rpc.None) (userapi.Upgrade, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.Upgrade, error) {
		if err := lg.Needs(siteversion.First, "an upgrade"); err != nil {
			return userapi.Upgrade{}, err
		}
		nodes, err := lg.NodePrograms(now)
		return userapi.Upgrade{SiteVersion: lg.SiteVersion(), Nodes: nodes, Menus: menusInUse(lg)}, err
	})
}

// menusInUse lists the menu in force, and the menus that undecided events wait for.
func menusInUse(lg *ledger.Ledger) []string {
	versions := []string{}
	if inForce, err := lg.Menu(""); err == nil {
		versions = append(versions, inForce.Version)
	}
	for _, run := range lg.Runs() {
		if !run.Drained {
			_, waitedFor, _ := lg.BacklogMenus(run.Number) // it fails only if the run has no backlog
			versions = append(versions, waitedFor...)
			for _, move := range run.Moves {
				versions = append(versions, move.To)
			}
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

func (l *leader) finishUpgrade(c caller, request userapi.FinishUpgrade) (siteversion.Version, error) {
	var inUse []string
	l.apply(func(lg *ledger.Ledger, _ time.Time) { inUse = menusInUse(lg) })
	for _, version := range inUse {
		if err := l.refuseLoose(version); err != nil {
			return 0, err
		}
	}
	if err := l.checkHasSignals(); err != nil {
		return 0, err
	}
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (siteversion.Version, error) {
		return lg.FinishUpgrade(c.who, request, now)
	})
}
