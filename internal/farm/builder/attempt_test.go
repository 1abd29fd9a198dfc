package builder

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	ms            = time.Millisecond
	sliceEvents   = 10
	fragmentBytes = event.MinFragmentBytes + 8
)

// The lines start from board 7, a quarter of the second readout's.
var twoReadouts = []site.Node{{Index: 0, Boards: 4}, {Index: 1, FirstBoard: 4, Boards: 4}}

// driver carries out an attempt's stages. Stage one keeps event 3, and needs more boards to reject event 4.
type driver struct {
	*Attempt
	now             time.Duration
	fetch, each     time.Duration // a step's time, and an event's
	stopped         time.Duration // once, after the first event
	spoil           func(id uint64, board int, fragment []byte) []byte
	answer          wire.Answer
	start           parcel.Set // by default board 7
	judgedWhole     []uint64
	fetches, passes int
}

func (d *driver) run(assign wire.Assign) *driver {
	limits := &Limits{Timing: timing.For(480, 2*time.Second), SliceBytes: 1 << 20, MostBytes: 1 << 20}
	assign.Range = ids.Range{End: sliceEvents}
	d.Attempt = limits.NewAttempt(0, assign, &wire.Setup{Fill: 1}, twoReadouts)
	room := Room{Data: make([]byte, 1<<16), To: 1 << 16, Table: func(n int) []uint32 { return make([]uint32, n) }, Scratch: new(Scratch)}
	var err error
	for stage := d.Begin(0, room, cmp.Or(d.start, parcel.SetOf(7))); stage != Ended; stage = d.Next(d.now, err) {
		switch stage {
		case wire.Fetching:
			err = d.serve()
		case wire.Judging:
			d.judge()
		}
	}
	return d
}

func (d *driver) serve() error {
	d.now, d.fetches = d.now+d.fetch, d.fetches+1
	for requests := d.Job.Take(); len(requests) > 0; requests = d.Job.Take() {
		for _, r := range requests {
			piece, data := d.records(r)
			if at := d.Job.Place(&r, &piece); at >= 0 {
				copy(d.Job.Data[at:], data)
				flaws, doubtful := d.Job.Verify(&r, &piece, at)
				d.Job.Land(r, flaws, doubtful)
			}
		}
	}
	if over, err := d.Job.Over(); over {
		return err
	}
	return errors.New("the step never ended")
}

func (d *driver) records(r fetch.Request) (piece wire.Piece, data []byte) {
	g := r.Grant()
	if d.answer != wire.Sent {
		return wire.Piece{Answer: d.answer, Gone: ids.Of(ids.One(2))}, nil
	}
	if g.Boards == 0 {
		g.FirstBoard, g.Boards = twoReadouts[r.Readout].FirstBoard, 4
	}
	for id := range uint64(sliceEvents) {
		start := len(data)
		for board := g.FirstBoard; board < g.FirstBoard+g.Boards && g.Events.Has(id); board++ {
			fragment := event.AppendFragment(nil, uint16(board), 1, id, 7, []byte("the hits"))
			if d.spoil != nil {
				fragment = d.spoil(id, board, fragment)
			}
			data = append(data, fragment...)
		}
		if g.Events.Has(id) {
			piece.Index = append(piece.Index, uint32(len(data)-start))
		}
	}
	piece.Bytes, piece.Hash = len(data), xxh3.Hash(data)
	return piece, data
}

func (d *driver) judge() {
	d.passes++
	deadline := d.now + d.JudgeFor
	for i := range d.Outcomes {
		if d.Skip[i] {
			continue
		}
		if d.now += d.each; d.JudgeFor > 0 && d.now > deadline {
			d.now = max(deadline, d.now-d.each)
			return
		}
		switch {
		case d.Partly && (i == 3 || i == 4 || d.asksForABoard(i)):
		case i == 3:
			d.Outcomes[i] = parcel.Outcome{Reason: parcel.Parked, Passed: parcel.SetOf(0)}
		default:
			d.Outcomes[i] = parcel.Outcome{Reason: parcel.Stage1, Partly: d.Partly}
		}
		if d.now, d.stopped = d.now+d.stopped, 0; !d.Partly {
			d.judgedWhole = append(d.judgedWhole, uint64(i))
		}
	}
}

var early = wire.Assign{Setting: parcel.Setting{Early: true}}

func TestTwoStepsKeepWhatOneWouldAndFetchLess(t *testing.T) {
	one, two := new(driver).run(wire.Assign{}), new(driver).run(early)
	if one.Job.Bytes != sliceEvents*8*fragmentBytes || one.Parcel.Sheet.Counts().PartlyBuilt > 0 {
		t.Errorf("with no overload, %d bytes were fetched", one.Job.Bytes)
	}
	if two.Job.Bytes != (2*sliceEvents+4*8)*fragmentBytes || !slices.Equal(two.judgedWhole, []uint64{3, 4}) || two.Parcel.Sheet.Counts().PartlyBuilt != 8 {
		t.Errorf("in two steps, %d bytes were fetched and %v judged whole", two.Job.Bytes, two.judgedWhole)
	}
	if len(two.Parcel.Events) != 1 || !slices.Equal(two.Parcel.Events[0].Data, one.Parcel.Events[0].Data) {
		t.Errorf("in two steps, %d events were kept, or with other bytes", len(two.Parcel.Events))
	}
}

func TestAFlawInEitherStepIsJudgedAsInOne(t *testing.T) {
	for name, c := range map[string]struct {
		id    uint64
		board int
		spoil func([]byte) []byte
	}{
		"silent in the first":       {5, 7, func([]byte) []byte { return nil }},
		"damaged in the first":      {5, 7, func(f []byte) []byte { f[9]++; return f }},
		"damaged in the second":     {3, 5, func(f []byte) []byte { f[9]++; return f }},
		"silent in the second":      {3, 0, func([]byte) []byte { return nil }},
		"out of step in the second": {3, 1, func([]byte) []byte { return event.AppendFragment(nil, 1, 1, 3, 8, nil) }},
	} {
		spoil := func(id uint64, board int, fragment []byte) []byte {
			if id == c.id && board == c.board {
				return c.spoil(fragment)
			}
			return fragment
		}
		one, two := (&driver{spoil: spoil}).run(wire.Assign{}), (&driver{spoil: spoil}).run(early)
		if !slices.Equal(two.Result.Incomplete, ids.Of(ids.One(c.id))) {
			t.Errorf("%s: %v are reported incomplete", name, two.Result.Incomplete)
		}
		want, _ := one.Parcel.Sheet.Find(c.id)
		got, _ := two.Parcel.Sheet.Find(c.id)
		if got.Outcome != want.Outcome || got.Held != want.Held || !slices.Equal(got.Boards, []uint16{uint16(c.board)}) || len(two.Job.Flaws) != len(one.Job.Flaws) {
			t.Errorf("%s: %+v with %d flaws, and in one step %+v", name, got, len(two.Job.Flaws), want)
		}
	}
}

func TestOnlyStageOnesOwnSlownessParksEventsUnjudged(t *testing.T) {
	for name, c := range map[string]struct {
		driver
		parkAfter time.Duration
		unjudged  int
	}{
		"costly events":                   {driver{each: 40 * ms}, 150 * ms, 7},
		"costly events, and no room":      {driver{each: 40 * ms}, 0, 0},
		"a builder that was stopped":      {driver{each: ms, stopped: 4 * time.Second}, 150 * ms, 0},
		"stopped, and costly events too":  {driver{each: 40 * ms, stopped: 4 * time.Second}, 150 * ms, 6},
		"judging is quicker than parking": {driver{fetch: 220 * ms, each: 40 * ms}, 150 * ms, 0},
	} {
		if d := c.run(wire.Assign{ParkAfter: c.parkAfter}); d.Result.Unjudged != c.unjudged || d.Result.Ending != wire.Durable {
			t.Errorf("%s: %+v, want %d unjudged", name, d.Result, c.unjudged)
		}
	}
}

func TestWhatIsParkedUnjudgedInTwoStepsIsWhole(t *testing.T) {
	assign := early
	assign.ParkAfter = 100 * ms
	d := (&driver{each: 40 * ms}).run(assign)
	for _, e := range d.Parcel.Events {
		if _, whole := event.Parse(e.Data, 1, e.ID, 8); !whole {
			t.Errorf("event %d is parked with %d bytes", e.ID, len(e.Data))
		}
	}
	if d.Result.Unjudged != 8 || len(d.Parcel.Events) != 8 {
		t.Errorf("%d unjudged, %d parked", d.Result.Unjudged, len(d.Parcel.Events))
	}
}

func TestABusyEventIsParkedWholeAndUnjudgedOnlyOnTheDispatchersWord(t *testing.T) {
	shower := func(id uint64, board int, fragment []byte) []byte {
		if id == 6 && board == 7 {
			return event.AppendFragment(nil, 7, 1, id, 7, make([]byte, fragmentBytes))
		}
		return fragment
	}
	assign := early
	if d := (&driver{spoil: shower}).run(assign); d.Result.Unjudged != 0 {
		t.Errorf("%d events were parked unjudged unasked", d.Result.Unjudged)
	}
	assign.ParkBusy = true
	d := (&driver{spoil: shower}).run(assign)
	if v, _ := d.Parcel.Sheet.Find(6); v.Reason != parcel.Unjudged || d.Result.Unjudged != 1 || !slices.Equal(d.judgedWhole, []uint64{3, 4}) {
		t.Fatalf("it has %+v, with %d unjudged and %v judged whole", v, d.Result.Unjudged, d.judgedWhole)
	}
	if _, whole := event.Parse(d.Parcel.Events[1].Data, 1, 6, 8); !whole {
		t.Error("it is parked in part")
	}
	everywhere := func(id uint64, board int, fragment []byte) []byte {
		if id == 6 {
			return event.AppendFragment(nil, uint16(board), 1, id, 7, make([]byte, fragmentBytes))
		}
		return fragment
	}
	d = (&driver{spoil: everywhere}).run(wire.Assign{ParkBusy: true})
	if v, _ := d.Parcel.Sheet.Find(6); v.Reason != parcel.Unjudged || !v.Held || d.Result.Unjudged != 1 || slices.Contains(d.judgedWhole, 6) {
		t.Errorf("built in one step it has %+v, with %d unjudged and %v judged", v, d.Result.Unjudged, d.judgedWhole)
	}
}

func TestTwoStepsShareTheTimeBeforeParking(t *testing.T) {
	assign := early
	for parkAfter, whole := range map[time.Duration]int{100 * ms: 0, 790 * ms: 0, 800 * ms: 2} {
		assign.ParkAfter = parkAfter
		if d := (&driver{each: 40 * ms}).run(assign); len(d.judgedWhole) != whole || d.Result.Judging > parkAfter {
			t.Errorf("in %v, stage one took %v and judged %v whole", parkAfter, d.Result.Judging, d.judgedWhole)
		}
	}
}

// Rule 11.
func TestOnlyTheDispatcherNamesDeadTime(t *testing.T) {
	d := (&driver{answer: wire.GivenUp}).run(wire.Assign{})
	if r := d.Result; d.Parcel != nil || r.Ending != wire.Dropped || r.GivenUp.Len() != 1 || len(r.Released) > 0 {
		t.Errorf("a readout's \"given up\" ended as %+v", r)
	}
	d = new(driver).run(wire.Assign{Dead: true})
	if d.fetches+d.passes > 0 || d.Parcel.Sheet.Counts().DeadTime != sliceEvents || d.Result.DeadTime.Len() != sliceEvents {
		t.Errorf("a slice that was given up took %d fetches, and has %+v", d.fetches, d.Parcel.Sheet.Counts())
	}
}

func TestABuilderWhoseStoresDoNotAnswerOffersNoCreditAndShowsNoProgress(t *testing.T) {
	var last wire.Report
	times := timing.For(8, 2*time.Second)
	s := NewSession(0, times, Link{
		Last:      new(LastSlice),
		Obstacles: func() wire.Obstacles { return wire.Obstacles{} }, Hinder: func(wire.Obstacles) {},
		Able: func() bool { return true }, BufferFill: func() float64 { return 0.5 }, Send: func(r wire.Report) { last = r }, Ping: func() {},
	})
	a := &Attempt{}
	s.Open(0, a)
	s.Enter(0, a, wire.Writing)
	first := last
	if s.Tick(3 * times.Patience); first.Credit != timing.Depth+1 || last.Credit != 0 || !slices.Equal(last.Progress, first.Progress) || last.BufferFill != 0.5 {
		t.Errorf("it reported %+v, and then %+v", first, last)
	}
}
