package monitor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
)

// sizesRig is a rig that has learnt its boards' usual size of 200 bytes. Tests take bytes off some boards.
type sizesRig struct {
	*rig
	sizes model.Histogram
	less  map[int]float64
}

func newSizesRig(t *testing.T) *sizesRig {
	r := &sizesRig{rig: newRig(t), sizes: model.Histogram{Spec: boardwatch.Specs(16, nil)[0]}, less: map[int]float64{}}
	r.sizes.Cells = make([]uint64, r.sizes.Spec.Cells())
	r.pass(30, r.sample)
	return r
}

// sample counts a second's events, and has the monitor check them.
func (r *sizesRig) sample() {
	h, y := &r.sizes, r.sizes.Spec.Axes[1]
	h.Cells, h.Events = slices.Clone(h.Cells), h.Events+100
	for board := range 16 {
		h.Cells[(board+1)*(y.Bins+2)+y.Cell(200-r.less[board])] += 100
	}
	r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{*h}, nil }, r.now)
}

// history is the text of all the history's entries of board_changed.
func (r *sizesRig) history() string {
	var texts []string
	for _, record := range r.records(boardChanged) {
		texts = append(texts, view.AtItsWorst(record))
	}
	return strings.Join(texts, "\n")
}

// The last window that shows a fault has some of the sound data that followed it.
func TestTheHistoryGivesAFaultAtItsWorst(t *testing.T) {
	const worst = "bytes at 50%"
	r := newSizesRig(t)
	r.less[7] = 100
	r.pass(33, r.sample)
	r.recorded(boardChanged, "board 7", worst)

	clear(r.less)
	r.pass(30, r.sample)
	if r.recorded(boardChanged, "At its worst", "board 7").Ended.IsZero() {
		t.Fatal("the alarm has not ended")
	}
	if !strings.Contains(r.history(), worst) {
		t.Errorf("the history says: %s", r.history())
	}
}

func TestTheHistoryDatesEachBoardsFault(t *testing.T) {
	datesBoard7 := func(afterBoard3 bool) bool {
		r := newSizesRig(t)
		if afterBoard3 {
			r.less[3] = 100
		}
		r.pass(30, r.sample)
		r.less[7] = 100
		began := r.block()
		r.pass(17, r.sample)
		if !slices.ContainsFunc(r.records(boardChanged), func(a model.AlarmRecord) bool { return slices.Contains(a.Parties, boardParties([]int{7})[0]) }) {
			t.Fatalf("the history does not name board 7: %s", r.history())
		}
		for early := range uint64(10) { // a date is meant to be a little early
			if strings.Contains(r.history(), fmt.Sprint("block ", began-early, " of run 1")) {
				return true
			}
		}
		return false
	}
	if !datesBoard7(false) {
		t.Fatal("a lone fault is not dated")
	}
	if !datesBoard7(true) {
		t.Error("a second board's fault is dated by the first")
	}
}

func TestARunOfStuckBoardsStandsOut(t *testing.T) {
	r := newRig(t)
	r.nextRun()
	r.pass(5, nil)
	standsOut := func(change func(*model.RunInfo)) bool {
		run := r.runs[0]
		change(&run)
		entry := view.PastOf(model.Past{Time: r.now, Runs: []model.RunInfo{run}}).Log[0]
		return entry.Tone != view.Good || entry.Loss
	}
	if standsOut(func(*model.RunInfo) {}) || !standsOut(func(run *model.RunInfo) { run.Damaged = 1 }) {
		t.Fatal("the history does not tell a sound run from a damaged one")
	}
	stuck := func(run *model.RunInfo) {
		run.Flags.Bad = []model.BoardFlag{{Boards: parcel.SetOf(7), Blocks: ids.Of(ids.Range{End: run.Blocks}), Cause: model.StuckBoard}}
	}
	if !standsOut(stuck) {
		t.Error("a run whose every block is flagged has a green row, and is not among the losses")
	}
	run := r.runs[0]
	stuck(&run)
	if row := view.FillOf(model.RecordsOfFills([]model.RunInfo{run}, nil)[0]); row.Tone == view.Good || !strings.Contains(row.Basis, "flagged") {
		t.Errorf("its fill's row is %+v", row)
	}
}

func TestEveryDestinationThatIsBehindIsNamed(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Transfer = &model.TransferStatus{AlarmAfterS: 60, Destinations: []model.DestinationStatus{{URL: "/tape", BehindS: 70}, {URL: "/cloud", BehindS: 90}, {URL: "/near"}}}
	r.pass(15, nil)
	if record := r.recorded("transfer_behind", "/tape", "/cloud"); strings.Contains(record.Message, "/near") {
		t.Errorf("the alarm says: %s", record.Message)
	}
}
