package ledger

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// factAnswers is what a ledger concludes from its facts.
type factAnswers struct {
	Admitted  map[ids.Fill]ids.Set
	TakenBack []ids.Fill
	News      []string
	Uncounted []ids.Run
}

func answersOf(l *Ledger, now time.Time) factAnswers {
	a := factAnswers{News: l.LostRunNews(now)}
	for _, f := range l.fills.List {
		if blocks := l.history.Admitted(f.Number); len(blocks) > 0 {
			a.Admitted = map[ids.Fill]ids.Set{f.Number: blocks}
		}
		if l.history.WasTakenBack(f.Number) {
			a.TakenBack = append(a.TakenBack, f.Number)
		}
	}
	for _, r := range l.fills.Runs {
		if l.transfers.Of(r.Number).Uncounted {
			a.Uncounted = append(a.Uncounted, r.Number)
		}
	}
	return a
}

// The ledger of e605018 wrote these records during its own tests, and gave these answers from them.
func TestTheFactsOfAReleasedLedgerAreKept(t *testing.T) {
	var cases []struct {
		Now     time.Time
		Answers factAnswers
		Records map[string][]byte
	}
	r := newRig(t, 2)
	text, err := os.ReadFile("testdata/facts-e605018.json")
	r.must(err)
	r.must(json.Unmarshal(text, &cases))
	for i, c := range cases {
		l, err := Open(r.config, c.Records, c.Now)
		if r.must(err); !reflect.DeepEqual(answersOf(l, c.Now), c.Answers) {
			t.Errorf("ledger %d gives %+v, and gave %+v", i, answersOf(l, c.Now), c.Answers)
		}
	}
}

// withManyFacts has a site lose part of a fill and three more fills, and get the first two back.
func withManyFacts(t *testing.T) *rig {
	r := newRig(t, 2)
	takeEmptyFill := func(token string) {
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: r.start(token).Number, Ended: true}, r.clock)
		r.must(err)
		r.pass(5 * time.Second)
	}
	r.cut(1, false)
	r.pass(time.Second)
	rollBack := r.mirrorsNow()
	r.finish()
	takeEmptyFill("two")
	putBack := r.mirrorsNow()
	takeEmptyFill("three")
	r.start("four")
	r.pass(time.Second)
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 4", func() { r.Heard(&beat, r.clock) })
	r.must(r.EndRecoveryHold("op", r.clock))
	r.end(1)
	putBack()
	r.passTakingBack(15 * time.Second)
	r.flush()
	if a := answersOf(r.Ledger, r.clock); len(a.Admitted) == 0 || len(a.TakenBack) == 0 || len(a.News) != 2 {
		t.Fatalf("it has only %+v", a)
	}
	return r
}

func TestRewordingTheHistoryChangesNoFact(t *testing.T) {
	r := withManyFacts(t)
	before := r.history.Facts
	for key, value := range r.stored {
		if strings.HasPrefix(key, persist.ChangePrefix) {
			r.must(loads(func(_ string, c *bulletin.StoredChange) error {
				c.Detail = "in other words"
				r.stored[key] = persist.Seal(key, persist.MustJSON(c))
				return nil
			})(key, value))
		}
	}
	if r.elect(); !reflect.DeepEqual(r.history.Facts, before) {
		t.Errorf("the facts were %+v, and are %+v", before, r.history.Facts)
	}
}

func TestFactsThatSiteVersionTwoStoredAreReadFromTheirSentences(t *testing.T) {
	r := withManyFacts(t)
	before := r.history.Facts
	for key, value := range r.stored {
		if strings.HasPrefix(key, persist.ChangePrefix) {
			r.must(loads(func(_ string, c *bulletin.StoredChange) error {
				r.stored[key] = persist.Seal(key, persist.MustJSON(c.Change))
				return nil
			})(key, value))
		}
	}
	if r.elect(); !reflect.DeepEqual(r.history.Facts, before) {
		t.Errorf("the sentences give %+v, and the fields gave %+v", r.history.Facts, before)
	}
}
