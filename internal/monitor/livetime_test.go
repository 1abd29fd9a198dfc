package monitor

import (
	"math"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestARunThatWasCutShortShowsItsLossEverywhere(t *testing.T) {
	r := newRig(t)
	run := r.run()
	run.Stop, run.Ended, run.CutShortNs = true, true, int64(8*time.Second)
	r.pass(5, nil)
	const headline = "No run in progress; run 1 was cut short, and has lost about 8,000 events"
	r.shows(headline, view.Warning, eventsLost)
	if live, recorded := r.last.LiveTime.Run, r.last.Fills[0].Recorded; live != recorded || math.Abs(live-0.6) > 1e-9 {
		t.Errorf("the run's live time is %v, and its fill's recorded share %v", live, recorded)
	}
	r.says(view.Of(r.last).Text(), "about 60% in this run", "about 8,000 never sent", "no feeder sent the last 8 s before its stop")
	r.says(view.PastOf(model.Past{Time: r.now, Runs: r.runs}).Log[0].Text, "about 8,000 events")

	r.acknowledge(eventsLost)
	r.pass(1, nil)
	r.elect()
	r.pass(5, nil)
	r.shows(headline, view.Idle, eventsLost)
}

func TestOutcomesThatAreLostInARecoveryAreNotPlainlyCalledDead(t *testing.T) {
	r := newRig(t)
	run := r.run()
	run.Stop, run.Ended, run.Drained, run.Totals.DeadTime = true, true, true, 100
	run.LostInRecovery.Blocks = ids.Of(ids.Range{End: 2})
	r.pass(5, nil)
	const clause = "in 2 blocks, those that count as dead may have been saved"
	r.says(view.Of(r.last).Text(), clause)
	r.says(view.PastOf(model.Past{Time: r.now, Runs: r.runs}).Log[0].Text, clause)

	r.ledger.Status.Storage.Gone, r.ledger.Status.Storage.GoneBlocks = 2, 2
	r.pass(1, nil)
	r.says(view.Of(r.last).Text(), "some may instead have been freed")
}

func TestThereIsNoLiveTimeBeforeAnyEvent(t *testing.T) {
	for _, run := range []*model.RunInfo{nil, {}} {
		if text := view.Of(model.Status{Run: run, LiveTime: model.LiveTime{Now: 1, Run: 1}}).Text(); strings.Contains(text, "100%") {
			t.Errorf("the status is:\n%s", text)
		}
	}
}

func TestMaskedEventsThatAreNotYetCountedAreNotCalledLost(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Masked, r.run().Masks = parcel.SetOf(3), []model.MaskChange{{Boards: parcel.SetOf(3)}}
	r.pass(2, nil)
	if basis := view.FillOf(r.last.Fills[0]).Basis; basis != "estimated, with 14,000 more masked and not yet counted" {
		t.Errorf("the fill's figures are %q", basis)
	}
}
