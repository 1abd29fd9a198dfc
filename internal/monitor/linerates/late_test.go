package linerates

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestALineThatDiesWhileTheFarmParksUnjudgedIsCalledDead(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	share := f.shares[4001]
	f.early, f.putOff, f.judgedLate, f.shares[4001] = true, true, 0.1, 0
	if got := f.run(60, ordinary); !reflect.DeepEqual(got, map[string]model.LineState{"line4001": model.LineDead}) {
		t.Fatalf("marked %v", got)
	}
	f.shares[4001] = share
	if f.run(10, ordinary); len(f.run(200, ordinary)) > 0 {
		t.Error("a line is marked, though all pass their share of the events that are judged late")
	}
}

func TestAHotLinesLatePassesMakeNoOtherDead(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	f.putOff, f.judgedLate, f.shares[0] = true, 1, 0.9
	if got := f.run(30, ordinary); len(got) > 0 {
		t.Errorf("marked %d lines", len(got))
	}
}

func TestALineThatDiesIsCalledDeadThoughStageTwoJudgesNothing(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	f.early, f.putOff, f.spotChecked, f.shares[4001] = true, true, 1.0/16, 0
	if got := f.run(60, ordinary); got["line4001"] != model.LineDead || len(got) > 1 {
		t.Errorf("got %v", got)
	}
}

func TestSpotChecksShowADeadLineThoughNoOtherLinePasses(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	for range 60 {
		f.Hear(map[string]telemetry.Tally{"menu_events/v1": {model.StageOneDeferred, eventsPerS, model.StageOneSpotChecked, eventsPerS / 16}})
		f.now = f.now.Add(time.Second)
		f.Tick(f.now, ordinary)
	}
	if got := f.Rates(eventsPerS, 0)[4001]; got.State != model.LineDead {
		t.Errorf("got %+v", got)
	}
}
