package ledger

// Some entries of the history are also the record of what has happened, such as which lost archives count again. Such an
// entry is a *fact*. The ledger goes by its action and its subject, and its sentence is only for people.

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// subject is what a fact is about.
type subject struct {
	// Run is a run, or the first run of a fill.
	Run ids.Run `json:"run,omitempty"`
	// Blocks are numbered as in that fill.
	Blocks ids.Range `json:"blocks,omitzero"`
	// Numbers are those that lost runs may have had.
	Numbers ids.Range `json:"numbers,omitzero"`
}

// fact is an entry of the history that has a subject.
type fact struct {
	subject
	seq    uint64
	at     time.Time
	action string
}

// storedChange is the record of an entry. Before site version 3 it has no subject, which oldfacts.go then supplies.
type storedChange struct {
	model.Change
	About subject `json:"about,omitzero"`
}

// recordFact is record for an entry that the ledger will go by.
func (hi *history) recordFact(who, action string, about subject, detail string) {
	hi.record(who, action, detail)
	change := hi.entries[len(hi.entries)-1]
	hi.facts = append(hi.facts, fact{about, change.Seq, change.Time, action})
	if hi.SiteVersion() >= siteversion.Third {
		hi.dirty[numberedKey(changePrefix, change.Seq)] = storedChange{change, about}
	}
}

// recordFactOnce is recordOnce for a fact.
func (hi *history) recordFactOnce(action string, about subject, detail string) {
	if !hi.has("ledger", action, detail) {
		hi.recordFact("ledger", action, about, detail)
	}
}

func (hi *history) load(_ string, stored *storedChange) error {
	hi.entries = append(hi.entries, stored.Change)
	if stored.About == (subject{}) {
		stored.About = oldSubject(stored.Change)
	}
	if stored.About != (subject{}) {
		hi.facts = append(hi.facts, fact{stored.About, stored.Seq, stored.Time, stored.Action})
	}
	return nil
}
