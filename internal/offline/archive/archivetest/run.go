// Package archivetest makes a small judged run, and serves it from real stores
// behind a ledger that a test can edit.
package archivetest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

// Number is the number of every run made here.
const Number = 1

// Run is what a faultless cluster would make of a scenario.
type Run struct {
	Scenario scenario.Scenario
	Source   *beam.Source
	Menus    []*menu.Menu
	Blocks   []Block
}

// Block is one block's range and contents.
type Block struct {
	Cut model.BlockCut
	parcel.Parcel
	Second *parcel.Parcel // its other share, after Split
}

// Scenario gives three blocks of 300 events with every kind of outcome, and an empty one.
func Scenario() scenario.Scenario {
	sc := scenario.Default()
	sc.Rate, sc.Beam = 300, []profile.Phase{{For: 3 * time.Second, Rate: 1}, {For: time.Second}}
	sc.Detector = scenario.Detector{Boards: 24, EventBytes: 6000, HotBoards: scenario.HotBoards{Factor: 1}}
	sc.Busy.Fraction = 0
	sc.Menu = scenario.Mix{Stage1Pass: 0.3, Saved: 0.08, LowPriority: 0.5}
	sc.Bad = scenario.Bad{Corrupt: 0.01, Missing: 0.01, Duplicate: 0.02, Poison: 0.02}
	sc.Cluster.Readout = 2
	return sc
}

// Take generates and judges a scenario. From block 1 on the prescale level is 1,
// and from block 2 on the menu is another.
func Take(sc scenario.Scenario) (*Run, error) {
	var menus []*menu.Menu
	for variant := range 2 {
		m, err := menu.Parse("reference", reco.ReferenceMenu(variant, true))
		if err != nil {
			return nil, err
		}
		menus = append(menus, m)
	}
	return TakeUnder(sc, menus, func(block int) int { return min(block, 1) })
}

// TakeUnder generates and judges a scenario. Each menu judges two blocks, and the last all the rest.
func TakeUnder(sc scenario.Scenario, menus []*menu.Menu, level func(block int) int) (run *Run, err error) {
	t := taker{schedule: beam.NewSchedule(sc.Rate, sc.Beam), boards: sc.Detector.Boards}
	if t.source, err = beam.NewSource(sc, 0, t.boards); err != nil {
		return nil, err
	}
	run = &Run{Scenario: sc, Source: t.source, Menus: menus, Blocks: make([]Block, sc.Length()/sc.Block)}
	var taking sync.WaitGroup
	defer taking.Wait()
	for b := range run.Blocks {
		m, startNs := menus[min(b/2, len(menus)-1)], int64(b)*int64(sc.Block)
		cut := model.BlockCut{
			Block: uint64(b), First: t.schedule.IDAt(startNs), End: t.schedule.IDAt(startNs + int64(sc.Block)),
			Menu: m.Version, Level: level(b),
		}
		taking.Go(func() { run.Blocks[b] = t.block(cut, m) })
	}
	return run, nil
}

type taker struct {
	source   *beam.Source
	schedule beam.Schedule
	boards   int
}

func (t *taker) block(cut model.BlockCut, m *menu.Menu) Block {
	b := Block{Cut: cut}
	b.Sheet = parcel.Sheet{Fill: Number, Block: cut.Block, Setting: parcel.Setting{Menu: cut.Menu, Level: cut.Level}}
	evaluator := menutest.NewEvaluator(m, t.boards)
	var data []byte
	for id := cut.First; id < cut.End; id++ {
		data = t.source.Append(data[:0], Number, id, t.schedule.TimeOf(id))
		e, whole := event.Parse(data, Number, id, t.boards)
		v := parcel.Verdict{Range: ids.One(id), Boards: e.Missing()}
		// The trap would kill this process, so it is failed without running.
		if evaluator.Fatal = ""; t.source.Bad(id).Kind == beam.Fatal {
			evaluator.Fatal = parcel.SetOf(slices.IndexFunc(m.Algorithms, func(s trigger.Spec) bool { return s.Name == "trap" }))
		}
		v.Outcome = evaluator.Full(&e, b.Sheet.Setting)
		if v.Finish(); !whole && !v.CutDown() {
			v.Held = true
			b.Events = append(b.Events, parcel.Stored{ID: id, Data: slices.Clone(data)})
		} else if _, boards := m.Kept(v.Summaries); v.CutDown() {
			b.Events = append(b.Events, parcel.Stored{ID: id, Data: parcel.AppendFragments(nil, &e, boards), Summary: evaluator.Summary(e.BeamTime())})
		} else if v.Held {
			b.Events = append(b.Events, parcel.Stored{ID: id, Data: e.AppendTo(nil), Summary: evaluator.Summary(e.BeamTime())})
		}
		b.Sheet.Add(v)
	}
	return b
}

var shared = sync.OnceValues(func() (*Run, error) { return Take(Scenario()) })

// Example is a copy of the run of Scenario, which the test may change.
func Example(t testing.TB) *Run {
	t.Helper()
	original, err := shared()
	if err != nil {
		t.Fatal(err)
	}
	return original.Copy()
}

// Copy returns a run whose verdicts and lists of events a test may change.
func (r *Run) Copy() *Run {
	run := *r
	run.Blocks = slices.Clone(run.Blocks)
	for i := range run.Blocks {
		b := &run.Blocks[i]
		b.Sheet.Verdicts, b.Events = slices.Clone(b.Sheet.Verdicts), slices.Clone(b.Events)
	}
	return &run
}

// Split has the middle third of block 0 judged under the second menu at level 1, as after the loss of a plan.
func (r *Run) Split() *Block {
	b := &r.Blocks[0]
	cut, third := b.Cut, b.Cut.Range().Len()/3
	cut.First, cut.End, cut.Menu, cut.Level = cut.First+third, cut.End-third, r.Menus[1].Version, 1
	t := taker{source: r.Source, schedule: beam.NewSchedule(r.Scenario.Rate, r.Scenario.Beam), boards: r.Scenario.Detector.Boards}
	b.Second = new(t.block(cut, r.Menus[1]).Parcel)
	b.Forget(cut.Range())
	b.Events = slices.DeleteFunc(b.Events, func(e parcel.Stored) bool { return cut.Range().Has(e.ID) })
	return b
}

// First is the verdict on the block's first event with that reason, for that event alone.
func (b *Block) First(t testing.TB, reason parcel.Reason) parcel.Verdict {
	t.Helper()
	for _, v := range b.Sheet.Verdicts {
		if v.Reason == reason {
			v.Range = ids.One(v.First)
			return v
		}
	}
	t.Fatalf("block %d has no %v event", b.Cut.Block, reason)
	return parcel.Verdict{}
}

// Forget removes the verdicts on r, and leaves the events.
func (b *Block) Forget(r ids.Range) { b.Sheet = b.Sheet.Restrict(b.Sheet.IDs().Minus(ids.Of(r))) }

// Replace puts v in place of the verdicts on its IDs. It removes their events unless v is Held.
func (b *Block) Replace(v parcel.Verdict) {
	b.Forget(v.Range)
	b.Sheet.Add(v)
	b.Events = slices.DeleteFunc(b.Events, func(e parcel.Stored) bool { return v.Has(e.ID) && !v.Held })
}

// Place is the index in Events of an event that the block holds.
func (b *Block) Place(id uint64) int {
	return slices.IndexFunc(b.Events, func(e parcel.Stored) bool { return e.ID == id })
}
