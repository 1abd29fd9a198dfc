package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestARunThatWasNeverTheNewestAtALookIsFollowed(t *testing.T) {
	r := finishedAt(t, 200)
	r.start("two")
	_, err := r.StartRun("op", userapi.StartRun{Token: "three", Next: true}, nil, r.clock)
	r.must(err)
	r.pass(time.Second)
	for _, followed := range [][]ids.Run{nil, {1}} {
		if runs := r.RunsBefore(3, followed); len(runs) != len(followed)+1 || runs[len(runs)-1].Number != 2 {
			t.Errorf("a monitor that follows %v is given %+v", followed, runs)
		}
	}
}

func TestAFillsRowCountsATailFromBeforeTheStop(t *testing.T) {
	r := finishedAt(t, 200)
	f := r.fills.Get(1)
	f.StopNs, f.CutShortNs = 4e9, 2e9
	r.fills.Save(f)
	r.park(provisional(span(200, 400)), 4, 5)
	r.drainLate()
	if row := model.RecordsOfFills(r.RunsOfLastFills(1), nil)[0]; row.Events != 400 || row.DeadTime != 200 {
		t.Errorf("the fill's record is %+v", row)
	}
}

func TestMaskedEventsThatAnEarlierVersionDidNotCountAreNotShownAsNone(t *testing.T) {
	r := finishedAt(t, 200)
	r.fills.Get(1).Schedule.Masks = []model.MaskChange{{FromID: 50, Boards: parcel.SetOf(1)}, {FromID: 180}}
	run := r.fills.Run(1)
	r.queries.info(run) // which makes any recount that is due
	run.Totals = model.Totals{Rejected: 200}
	if got := r.queries.info(run).Totals.Masked; got != 130 {
		t.Errorf("%d events are masked", got)
	}
}

func TestATailThatOpensAfterTheNextFillIsInItsOwnFillsRow(t *testing.T) {
	r := finishedAt(t, 200)
	f := r.fills.Get(1)
	f.StopNs, f.CutShortNs = 4e9, 2e9
	r.fills.Save(f)
	r.start("two")
	r.park(provisional(span(200, 400)), 4, 5)
	r.drainLate()
	rows := model.RecordsOfFills(r.RunsOfLastFills(2), nil)
	if len(rows) != 2 || rows[0].Fill != 2 || rows[1].Events != 400 || rows[1].DeadTime != 200 {
		t.Errorf("the fills' records are %+v", rows)
	}
	if runs := r.RunsOfLastFills(1); len(runs) != 1 || runs[0].Fill != 2 {
		t.Errorf("the newest fill has the runs %+v", runs)
	}
}
