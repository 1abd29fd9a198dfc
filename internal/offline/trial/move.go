package trial

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// moveEvents gives 30 saved events under the reference menu, whose stage two keeps 1 in 333.
	moveEvents = 10_000
	// If fewer than fewParked events are parked, saved events are tried too. They can show a fall in yield, but not a
	// rise.
	fewParked = 1000
	// If fewer than fewSelected of a run's events are selected, the fill's earlier runs are tried too.
	fewSelected = 100
	// A sample of fewer than fewEvents cannot do without them.
	fewEvents = 100
)

// Move tries a move of a run's backlog to a menu. Each menu that would decide some of the run's open or coming blocks gets a
// sample and a shift of its own, which has no events if there is no sample. Like a move, it leaves out the menus whose stage one
// differs. If payloads vary, the shifts of its stretches follow that of a menu. It stops at the first shift that discards events.
//
// covered lists the menus of those blocks, whether they were left out or not.
func Move(ctx context.Context, to *menu.Menu, reader *archive.Reader, run model.RunInfo) (shifts []Shift, covered []string, err error) {
	m := &move{to: to, reader: reader, run: run}
	var reached []*part
	if reached, m.open, err = reachOf(ctx, reader, run); err != nil {
		return nil, nil, err
	}
	if m.payloads, err = readPayloads(ctx, reader, run.Number); err != nil {
		return nil, nil, err
	}
	if m.replayer, err = judge.NewReplayer(engine.NewHost(reader.Releases), runtime.GOMAXPROCS(0)); err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, m.replayer.Close()) }()
	for _, r := range reached {
		covered = append(covered, r.parked)
		t, err := m.trialOf(ctx, r)
		if err != nil {
			return nil, nil, err
		} else if t == nil {
			continue
		}
		measured, err := t.measure(ctx)
		if err != nil {
			return nil, nil, err
		}
		if shifts = append(shifts, measured...); shifts[len(shifts)-1].Discards {
			break
		}
	}
	return shifts, covered, nil
}

// move has what the trials of one move share.
type move struct {
	to       *menu.Menu
	reader   *archive.Reader
	run      model.RunInfo
	open     ids.Set      // the run's blocks
	payloads *runPayloads // likewise
	replayer *judge.Replayer
	menus    menu.Cache
	movable  sync.Map // by version: whether the move could take that menu's events
}

// canTake reports whether a recorded menu has the stage one of the move's.
func (m *move) canTake(was *menu.Menu) bool {
	can, known := m.movable.Load(was.BaseVersion())
	if !known {
		from, err := m.menus.ParseStored(was.BaseVersion(), conditions.Sets{}.Before(was.Text))
		if err == nil {
			_, err = m.to.Deciding(from)
		}
		can = err == nil
		m.movable.Store(was.BaseVersion(), can)
	}
	return can.(bool)
}

// trialOf returns nil if the move leaves those events alone.
func (m *move) trialOf(ctx context.Context, r *part) (*menuTrial, error) {
	was, err := m.reader.Menu(ctx, r.deciding)
	if err != nil {
		return nil, err
	}
	t := &menuTrial{move: m, part: r}
	if t.before, err = m.menus.ParseStored(was.BaseVersion(), conditions.Sets{}.Before(was.Text)); err != nil {
		return nil, err
	}
	if t.after, _ = m.to.Deciding(t.before); t.after == nil { // control tells the user why
		return nil, nil
	}
	t.shift = newShift(t.before, t.after)
	t.shift.From = r.deciding
	return t, nil
}

// menuTrial measures one Shift.
type menuTrial struct {
	*move
	*part
	before, after *menu.Menu
	// whole, unless nil, is the trial of all the part's stretches. It counts the share inWhole of the events too.
	whole   *menuTrial
	inWhole float64
	// standsFor, unless nil, is the stretch whose payloads the events get in stage two, in place of their own.
	standsFor *stretch
	// unaided is then the shift of that stretch's own events.
	unaided Shift

	mu    sync.Mutex
	shift Shift
}

// isOwn reports whether events were recorded under the trial's menu.
func (t *menuTrial) isOwn(was *menu.Menu) bool {
	return was.BaseVersion() == t.parked || was.BaseVersion() == t.deciding
}

// tryParked fills the sample with parked events from all over some of the run's blocks.
func (t *menuTrial) tryParked(ctx context.Context, blocks ids.Set, suits func(*menu.Menu) bool) error {
	if t.shift.Events >= moveEvents || t.shift.Discards {
		return nil
	}
	d, err := drawParked(ctx, t.reader, t.run.Number, blocks, suits, uint64(moveEvents-t.shift.Events))
	if err != nil {
		return err
	}
	return t.tryDrawn(ctx, d, len(t.before.Conditions)+len(t.after.Conditions) > 0)
}

func (t *menuTrial) tryDrawn(ctx context.Context, d draw, payloadsMayVary bool) error {
	s := &sample{left: moveEvents, inTurn: payloadsMayVary}
	return t.add(ctx, t.payloads, s, func(ctx context.Context) error { return s.readDrawn(ctx, t.reader, d) })
}

// topUp takes the best events that there are, until it has enough. It has already read the menu's own in some blocks.
func (t *menuTrial) topUp(ctx context.Context, read ids.Set) error {
	err := t.tryParked(ctx, t.move.open.Minus(read), t.isOwn) // an earlier move may have ended there
	if err == nil {
		// The other menus have the same stage one, so their parked events are like those that this one parks.
		err = t.tryParked(ctx, t.move.open, func(was *menu.Menu) bool { return !t.isOwn(was) && t.canTake(was) })
	}
	if err == nil && t.shift.Events < fewParked {
		err = t.trySaved(ctx, t.run.Number)
	}
	if err == nil {
		err = t.tryEarlierRuns(ctx)
	}
	return err
}

// trySaved takes only the menu's own events, since those of another menu lack what only this one saves.
func (t *menuTrial) trySaved(ctx context.Context, run ids.Run) error {
	return t.try(ctx, run, "", &sample{left: fewParked, suits: t.isOwn})
}

// tryEarlierRuns adds to the sample of a young run what its fill has recorded before under the same menu.
func (t *menuTrial) tryEarlierRuns(ctx context.Context) error {
	if t.run.Ended { // it parks no more than it has
		return nil
	}
	runs, err := t.reader.Ledger.Runs(ctx)
	for _, r := range slices.Backward(runs) {
		if before := t.shift.Events; err == nil && r.Fill == t.run.Fill && r.Number < t.run.Number && t.shift.Saved.Kept+t.shift.Saved.Lost < fewSelected && before < moveEvents {
			err = t.try(ctx, r.Number, archive.ParkedSample, &sample{left: moveEvents, suits: t.isOwn})
			if err == nil && t.shift.Events-before < fewParked {
				err = t.trySaved(ctx, r.Number)
			}
		}
	}
	if t.shift.Events >= fewEvents { // their events may have been freed to a place that cannot be read from here
		return ctx.Err()
	}
	return err
}

// try adds the first events of a run's stream to the shift.
func (t *menuTrial) try(ctx context.Context, run ids.Run, stream string, s *sample) error {
	payloads, err := readPayloads(ctx, t.reader, run)
	if err != nil {
		return err
	}
	return t.add(ctx, payloads, s, func(ctx context.Context) error { return s.readRun(ctx, t.reader, run, stream) })
}

// add has a sample read, and adds it to the shift. A loss that one sample has shown stands, whatever later ones add.
func (t *menuTrial) add(ctx context.Context, payloads *runPayloads, s *sample, read func(context.Context) error) error {
	if t.shift.Discards {
		return nil
	}
	before := t.shift.Events
	judging, ctx := errgroup.WithContext(ctx)
	judging.SetLimit(2 * runtime.GOMAXPROCS(0))
	s.take = func(c judge.Case, _ parcel.Verdict, _ streams) error {
		c.Data = slices.Clone(c.Data)
		judging.Go(func() error { return t.judge(ctx, c, payloads) })
		return nil
	}
	err := read(ctx)
	if err = cmp.Or(judging.Wait(), err); errors.Is(err, errFailing) {
		err = nil
	}
	if t.standsFor != nil {
		t.shift.restoreVouched(t.unaided.clone())
	}
	t.shift.Discards = t.shift.Events > before && t.shift.discards()
	return err
}

// errFailing ends a move's trial early, since each event that hangs a process costs seconds.
var errFailing = errors.New("the new menu's algorithms keep failing")

// payloadsFor returns the payloads that an event of a block gets without the move, and with it.
func (t *menuTrial) payloadsFor(recorded conditions.Sets, p *runPayloads, block uint64) (was, is conditions.Sets) {
	before, after := t.before.Conditions, t.after.Conditions
	return p.complete(recorded, overdue(before, after), block), p.complete(recorded, overdue(after, before), block)
}

func (t *menuTrial) judge(ctx context.Context, recorded judge.Case, payloads *runPayloads) error {
	sets, block := recorded.Menu.Payloads, recorded.Block
	if t.standsFor != nil {
		sets[1], payloads, block = nil, t.payloads, t.standsFor.first
	}
	was, is := t.payloadsFor(sets, payloads, block)
	cases := []judge.Case{recorded, recorded}
	cases[0].Menu, cases[1].Menu = t.before.WithPayloads(was), t.after.WithPayloads(is)
	judged, err := t.replayer.JudgeAll(ctx, cases)
	if err == nil {
		err = t.count(judged[0], judged[1])
	}
	if err == nil && t.whole != nil && dice(recorded.ID).Float64() < t.inWhole {
		err = t.whole.count(judged[0], judged[1])
	}
	return err
}

func (t *menuTrial) count(was, is judge.Judged) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shift.Events++
	t.shift.Saved.add(!was.Fired.Empty(), !is.Fired.Empty())
	t.shift.Debug.add(was.Reason == parcel.Debug, is.Reason == parcel.Debug)
	for line := range was.Fired.Union(is.Fired).All() {
		t.shift.Lines[line].add(was.Fired.Has(line), is.Fired.Has(line))
	}
	if t.shift.failing() {
		return errFailing
	}
	return t.shift.addSummaries(was, is)
}
