package bulletin

// Some entries of the history are also the record of what has happened, such as which lost archives count again. Such an
// entry is a *fact*. The ledger goes by its action and its subject, and its sentence is only for people.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// StoredChange is the record of an entry. Before site version 3 it has no subject, which oldfacts.go then supplies.
type StoredChange struct {
	model.Change
	About timeline.Subject `json:"about,omitzero"`
}

// RecordFact is record for an entry that the ledger will go by.
func (hi *History) RecordFact(who, action string, about timeline.Subject, detail string) {
	hi.Record(who, action, detail)
	change := hi.Entries[len(hi.Entries)-1]
	hi.Facts = append(hi.Facts, timeline.Fact{Subject: about, Seq: change.Seq, At: change.Time, Action: action})
	if hi.SiteVersion() >= siteversion.Third {
		hi.Dirty[persist.NumberedKey(persist.ChangePrefix, change.Seq)] = StoredChange{change, about}
	}
}

// RecordFactOnce is RecordOnce for a fact.
func (hi *History) RecordFactOnce(action string, about timeline.Subject, detail string) {
	if !hi.Has("ledger", action, detail) {
		hi.RecordFact("ledger", action, about, detail)
	}
}

func (hi *History) Load(_ string, stored *StoredChange) error {
	hi.Entries = append(hi.Entries, stored.Change)
	if stored.About == (timeline.Subject{}) {
		stored.About = oldSubject(stored.Change)
	}
	if stored.About != (timeline.Subject{}) {
		hi.Facts = append(hi.Facts, timeline.Fact{Subject: stored.About, Seq: stored.Seq, At: stored.Time, Action: stored.Action})
	}
	return nil
}

const LostDecisionsAction = "lost decisions found"

// The facts with this action are the record of what is admitted.
const AdmitAction = "blocks taken back"

// Admitted returns the blocks of a fill whose lost archives may win IDs.
func (hi *History) Admitted(fill ids.Fill) (blocks ids.Set) {
	for _, fact := range hi.Facts {
		if fact.Action == AdmitAction && fact.Run == fill.FirstRun() {
			blocks.Add(fact.Blocks)
		}
	}
	return blocks
}

const (
	RunFoundAction = "run taken back"
	// ReturnsWithin is how far apart the disks that an operator has brought back together may call.
	ReturnsWithin = 10 * time.Second
)

const (
	// FreePatience is how long the ledger keeps a replacement after the last request for its block.
	FreePatience = 30 * time.Second
	FreeAction   = "transfer free"
	SealAction   = "blocks sealed"
)

// These are the actions under which the history tells of lost runs.
const (
	RunLostAction    = "run lost"
	LostFilesAction  = "lost run's files found"
	RunAwaitedAction = "lost run's mirror found"
)

// LostNews is how long the control room announces a lost run. The history and the list of runs keep the loss for good.
const LostNews = time.Hour

// LostRunNews returns what the history has lately said of runs and outcomes that are still lost, oldest first.
func (hi *History) LostRunNews(now time.Time) (news []string) {
	found := map[ids.Run]bool{}
	for _, fact := range slices.Backward(hi.Facts) {
		if now.Sub(fact.At) >= LostNews {
			break
		}
		switch fact.Action {
		case RunFoundAction, AdmitAction:
			found[fact.Run] = true
		case LostFreeingAction, LostOutcomesAction:
			if f := hi.Fills.Get(ids.Fill(fact.Run)); fact.Action == LostFreeingAction || f != nil && f.ClosedLacking().Overlaps(fact.Blocks) {
				news = append(news, hi.Entries[fact.Seq-1].Detail)
			}
		case RunLostAction, LostFilesAction, RunAwaitedAction:
			if !found[fact.Run] && (fact.Numbers.Empty() || !hi.Fills.AreBack(fact.Numbers)) {
				news = append(news, hi.Entries[fact.Seq-1].Detail)
			}
		}
	}
	slices.Reverse(news)
	return news
}

const RecoverAction = "recover"

const (
	LostCommitsAction = "commits may be lost"
	HoldAction        = "recovery hold"
	HoldEndAction     = "recovery hold ended"
	// lostCommitsCheckedAction stands in for HoldEndAction if there was no block to hold.
	lostCommitsCheckedAction = "lost commits checked"
)

func (hi *History) RecordLostCommits() {
	hi.Record("ledger", LostCommitsAction, "commands and decisions that were confirmed before this recovery may be missing")
}

// MayLackCommits reports whether confirmed commits may have been lost since an operator last checked for them.
func (hi *History) MayLackCommits() bool {
	for _, change := range hi.Entries[hi.entriesRead:] {
		switch change.Action {
		case LostCommitsAction:
			hi.mayLackCommits = true
		case HoldEndAction, lostCommitsCheckedAction:
			hi.mayLackCommits = false
		}
	}
	hi.entriesRead = len(hi.Entries)
	return hi.mayLackCommits
}

// RecordLostCommitsChecked records that an operator has checked for lost commits, if some may have been lost.
func (hi *History) RecordLostCommitsChecked(who string) {
	if hi.MayLackCommits() {
		hi.Record(who, lostCommitsCheckedAction, "no block was held")
	}
}
