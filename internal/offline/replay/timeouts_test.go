package replay_test

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// replayOne replays an event that the line hard saves, and on which the line fragile meets the given fault.
func replayOne(t *testing.T, recorded parcel.Outcome, fault menutest.Fault) replay.Tally {
	t.Helper()
	m := menutest.Parse(t, menutest.Text+menutest.FragileLine)
	j, err := replay.NewJudge(menutest.Boards, replay.Options{Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer j.Close()
	sheet := parcel.Sheet{Fill: 1, Setting: parcel.Setting{Menu: m.Version}}
	sheet.Add(parcel.Verdict{Range: ids.One(5), Outcome: recorded, Held: true})
	tally, err := j.Compare(t.Context(), m.Text, &sheet, func(add func(parcel.Stored) error) error {
		return add(parcel.Stored{ID: 5, Data: menutest.Event{Pt: []float64{30}, Fault: fault, InFragile: true}.Bytes(1, 5)})
	})
	if err != nil {
		t.Fatal(err)
	}
	return tally
}

var savedAsHard = parcel.Outcome{Reason: parcel.Saved, Passed: menutest.Hard, Fired: menutest.Hard, Streams: menutest.Physics}

func TestAProcessorsSpeedMakesNoDifference(t *testing.T) {
	timedOut := savedAsHard
	timedOut.Reason, timedOut.TimedOut, timedOut.Failed = parcel.Debug, true, menutest.Fragile
	wrongElsewhere, unmarked := timedOut, timedOut
	wrongElsewhere.Fired, unmarked.TimedOut = "", false
	for name, c := range map[string]struct {
		recorded             parcel.Outcome
		now                  menutest.Fault
		notJudged, differing uint64
	}{
		"slow under beam":                        {timedOut, 0, 1, 0},
		"slow on replay":                         {savedAsHard, menutest.Sleep, 1, 0},
		"slow both times, by an earlier Kestrel": {unmarked, menutest.Sleep, 0, 0},
		"another line differs":                   {wrongElsewhere, 0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := replayOne(t, c.recorded, c.now); got.NotJudged != c.notJudged || got.Differing != c.differing {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestADisputedEventIsADifferenceThatSaysWhy(t *testing.T) {
	got := replayOne(t, parcel.Outcome{Reason: parcel.Debug, Disputed: true, Passed: menutest.Hard, Failed: menutest.Hard}, 0)
	if got.Differing != 1 || !strings.Contains(fmt.Sprint(got.Differences), "two runs of stage one disagreed") {
		t.Errorf("got %+v", got)
	}
}
