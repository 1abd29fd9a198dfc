package stagetwo

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/telemetry"
)

const hard, soft = menutest.Hard, menutest.Soft

// passedByFarm7 is the task of judging a parcel in which the builder farm-7 has parked the events, saying that they passed the line hard.
func (n *node) passedByFarm7(events map[uint64]toy) nodeapi.Task {
	p := n.built(1, 0, span(0, 9), parcel.Parked, events)
	p.Sheet.Builder = "farm-7"
	for i, v := range p.Sheet.Verdicts {
		if v.Held {
			p.Sheet.Verdicts[i].Passed = hard
		}
	}
	return toJudge(n.put(p))
}

func TestAnEventThatNoLongerPassesStageOneGoesToDebug(t *testing.T) {
	n, nothing := start(t), toy{}
	o := n.read(do[nodeapi.Commit](n, n.passedByFarm7(map[uint64]toy{3: nothing, 4: wanted, 5: dud})))
	o.expect(1, 3, parcel.Outcome{Reason: parcel.Debug, Disputed: true, Passed: hard, Failed: hard}, false, nothing.Bytes(1, 3))
	o.expect(1, 4, saved, false, wanted.Bytes(1, 4))
	o.expect(1, 5, failed, false, nil)
	if counts := o.sheets[0].Counts(); counts.Stage1Passed != 3 || counts.Debug != 1 || o.sheets[0].Builder != "" {
		t.Errorf("the sheet has the builder %q, and the counts %+v", o.sheets[0].Builder, counts)
	}
	counted := n.metrics.Counter(telemetry.Labelled(model.DisputedEvents, "farm-7"))
	for deadline := time.Now().Add(10 * time.Second); counted.Value() != 1; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the counters are %v", n.metrics.Snapshot().Counters)
		}
	}
}

func TestASuspectKeepsWhatItsBuilderSaid(t *testing.T) {
	n, poison := start(t), toy{Pt: []float64{2, 2}, Fault: menutest.Exit, InStageTwo: true}
	first := do[nodeapi.Commit](n, n.passedByFarm7(map[uint64]toy{3: poison}))
	o := n.read(first)
	if o.expect(1, 3, parcel.Outcome{Reason: parcel.Suspect, Passed: hard}, false, poison.Bytes(1, 3)); o.sheets[0].Builder != "farm-7" {
		t.Errorf("the builder is %q", o.sheets[0].Builder)
	}
	o = n.read(do[nodeapi.Commit](n, suspectsOf(first, nodeapi.Crash{EventRef: nodeapi.EventRef{Fill: 1, ID: 3}, Nodes: []string{"farm-1"}})))
	o.expect(1, 3, parcel.Outcome{Reason: parcel.Debug, Disputed: true, Passed: hard.Union(soft), Failed: hard.Union(soft)}, false, poison.Bytes(1, 3))
}

func TestCrossCheck(t *testing.T) {
	m, both := menutest.Parse(t, menutest.Text), hard.Union(soft)
	bothFire := parcel.Outcome{Reason: parcel.Saved, Passed: both, Fired: both, Streams: menutest.Physics.Union(menutest.Extra)}
	for name, c := range map[string]struct{ first, second, want parcel.Outcome }{
		"a line passes only the second time": {
			parcel.Outcome{Reason: parcel.Parked, Passed: hard}, bothFire,
			parcel.Outcome{Reason: parcel.Debug, Disputed: true, Passed: hard, Fired: hard, Failed: soft, Streams: menutest.Physics},
		},
		"a prescale drops what is left": {
			parcel.Outcome{Reason: parcel.Parked, Passed: both},
			parcel.Outcome{Reason: parcel.Prescaled, Passed: soft, Streams: menutest.Extra},
			parcel.Outcome{Reason: parcel.Debug, Disputed: true, Passed: both, Failed: both},
		},
		"a line failed on the builder": {parcel.Outcome{Reason: parcel.Parked, Passed: hard, Failed: soft}, bothFire, bothFire},
		"it was parked unjudged":       {parcel.Outcome{}, rejected, rejected},
		"the second run times out": {
			parcel.Outcome{Reason: parcel.Parked, Passed: hard},
			parcel.Outcome{Reason: parcel.Debug, TimedOut: true, Failed: both},
			parcel.Outcome{Reason: parcel.Debug, TimedOut: true, Passed: hard, Failed: both},
		},
	} {
		if got := crossCheck(m, c.first, c.second, false); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
