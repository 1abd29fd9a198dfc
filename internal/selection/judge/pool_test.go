package judge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/cputime"
	"valmont.example/kestrel/internal/util/telemetry"
	"valmont.example/kestrel/trigger"
)

type toy = menutest.Event

const testRun = 3

var testSetting = parcel.Setting{Level: 1}

func TestMain(m *testing.M) {
	trigger.Register(trigger.Spec{
		Name: "dimuons", Version: 1, Stage: 2, Columns: []string{"pt", "mass"}, Plot: trigger.Plot{Name: "dimuon_mass_mev", Column: "mass", Scale: 1000},
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(1, 91.25) })
		},
	})
	// An event that claims over a million steps takes a nanosecond for each.
	LeastTime = func(_ int, work uint64, _ bool) time.Duration {
		if work > 1e6 {
			return time.Duration(work)
		}
		return 0
	}
	ChildMain()
	os.Exit(m.Run())
}

// rig is a pool of toy events.
type rig struct {
	*Pool
	t    testing.TB
	menu *menu.Menu
}

func newRig(t testing.TB, config PoolConfig) *rig {
	t.Helper()
	arena, err := engine.NewArena(8 << 20)
	if err != nil {
		t.Fatal(err)
	}
	config.Arena, config.Metrics = arena, telemetry.NewSet()
	pool, err := NewPool(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(pool.Close(), arena.Close()); err != nil {
			t.Error(err)
		}
	})
	return &rig{pool, t, menutest.Parse(t, menutest.Text)}
}

// load fills the arena from its start, with IDs from 0.
func (r *rig) load(events ...toy) Batch {
	arena, b := r.config.Arena, Batch{Menu: r.menu, Fill: testRun, Setting: testSetting, Boards: menutest.Boards, Full: true}
	at := 4 * menutest.Boards * len(events)
	for id, e := range events {
		end := at + copy(arena.Bytes[at:], e.Bytes(testRun, uint64(id)))
		event.Index(arena.Bytes, at, end, testRun, uint64(id), 0, arena.Offsets(4*menutest.Boards*id, menutest.Boards))
		b.IDs, at = append(b.IDs, uint64(id)), end
	}
	return b
}

func (r *rig) judge(ctx context.Context, b Batch) []parcel.Outcome {
	out := make([]parcel.Outcome, len(b.IDs))
	if _, err := r.Judge(ctx, b, out); err != nil {
		r.t.Error(err)
	}
	return out
}

func (r *rig) deaths() int64 { return r.config.Metrics.Counter("judge_deaths").Value() }

// expected judges events in this process, with Suspect for those that would end it.
func expected(m *menu.Menu, events []toy) (out []parcel.Outcome) {
	ev := menutest.NewEvaluator(m, menutest.Boards)
	for id, e := range events {
		if e.Fault != 0 && e.Fault != menutest.Panic {
			out = append(out, parcel.Outcome{Reason: parcel.Suspect})
		} else {
			out = append(out, ev.Full(e.View(testRun, uint64(id)), testSetting))
		}
	}
	return out
}

func checkOutcomes(t testing.TB, got, want []parcel.Outcome) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("%d outcomes, want %d", len(got), len(want))
	}
	for id := range want {
		if got[id] != want[id] {
			t.Fatalf("event %d is %+v, want %+v", id, got[id], want[id])
		}
	}
}

// nearThreshold draws events whose particles lie on the toy menu's cuts, or one bit away.
func nearThreshold(n int) []toy {
	random, events := rand.New(rand.NewPCG(7, 8)), make([]toy, n)
	for i := range events {
		for range random.IntN(4) {
			cut := []float64{1, 2.5, 10, 20}[random.IntN(4)]
			events[i].Pt = append(events[i].Pt, math.Nextafter(cut, cut+float64(random.IntN(3)-1)))
		}
	}
	return events
}

// Field reports 7 and 8: decisions near a threshold, and prescales, must not
// depend on how the work is split, nor on restarts.
func TestSameDecisionsForAnyBatchSizeAndWorkers(t *testing.T) {
	events := nearThreshold(4596)
	for i := 700; i < len(events); i += 1500 {
		events[i].Fault = menutest.Exit
	}
	want := expected(menutest.Parse(t, menutest.Text), events)
	for _, reason := range []parcel.Reason{parcel.Stage1, parcel.Stage2, parcel.Prescaled, parcel.Saved} {
		if !slices.ContainsFunc(want, func(o parcel.Outcome) bool { return o.Reason == reason }) {
			t.Fatalf("no event of the sample ends as %v", reason)
		}
	}
	for _, workers := range []int{1, 3, 100} {
		r := newRig(t, PoolConfig{Workers: workers})
		all := r.load(events...)
		for _, size := range []int{1, 37, len(events)} {
			got := make([]parcel.Outcome, len(events))
			var batches sync.WaitGroup
			for from := 0; from < len(events); from += size {
				batches.Go(func() {
					copy(got[from:], r.judge(t.Context(), all.part(from, min(from+size, len(events)))))
				})
			}
			batches.Wait()
			checkOutcomes(t, got, want)
		}
	}
}

// Field report 4: a storm of crashes costs one child for each event, and no more.
func TestKillersAreNamedAndNeighboursJudged(t *testing.T) {
	t.Parallel()
	events := nearThreshold(120)
	for i := range 30 {
		events[i*i%120] = toy{Pt: []float64{30}, Fault: []menutest.Fault{menutest.Exit, menutest.Panic}[i%2], InStageTwo: i%3 == 0}
	}
	events[119].Fault = menutest.Scribble
	r := newRig(t, PoolConfig{Workers: 2})
	b := r.load(events...)
	before, want := slices.Clone(r.config.Arena.Bytes), expected(r.menu, events)
	checkOutcomes(t, r.judge(t.Context(), b), want)
	suspects := slices.DeleteFunc(want, func(o parcel.Outcome) bool { return o.Reason != parcel.Suspect })
	if r.deaths() != int64(len(suspects)) {
		t.Errorf("%d children died of %d events", r.deaths(), len(suspects))
	}
	if !slices.Equal(before, r.config.Arena.Bytes) {
		t.Error("a child changed the events")
	}
}

// Field report 5: an event that never ends is stopped, and is not given a decision.
func TestHangsAreStopped(t *testing.T) {
	t.Parallel()
	events := nearThreshold(50)
	events[3].Fault, events[4].Fault = menutest.Spin, menutest.Sleep
	r := newRig(t, PoolConfig{Workers: 2})
	checkOutcomes(t, r.judge(t.Context(), r.load(events...)), expected(r.menu, events))
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// claimedBy waits until a lane has one of its batch's events, and returns that lane's worker.
func (r *rig) claimedBy(t *testing.T, index int) (w *engine.Worker) {
	eventually(t, fmt.Sprint("a worker has event ", index), func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, j := range r.jobs {
			for _, l := range j.lanes {
				if slices.ContainsFunc(l.events, func(e boundary.Event) bool { return e.ID == uint64(index) }) {
					w = l.workers[0]
				}
			}
		}
		return w != nil
	})
	return w
}

// prepare waits until the rig's menu has all its workers, and its spare.
func (r *rig) prepare(t *testing.T) {
	if err := r.Prepare(t.Context(), r.menu, menutest.Boards); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the workers are idle", func() bool { return len(r.idleWorkers()) == r.config.Workers+1 })
}

func TestAbandonedBatchLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for name, stuck := range map[string]toy{"hung": {Fault: menutest.Spin}, "slow": {Work: 1 << 30}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, PoolConfig{Workers: 1})
			r.judge(t.Context(), r.load(toy{}))
			events := []toy{{Pt: []float64{30}}, stuck, {Pt: []float64{30}}}
			ctx, cancel := context.WithCancel(t.Context())
			b, result := r.load(events...), make(chan []parcel.Outcome)
			go func() { result <- r.judge(ctx, b) }()
			r.claimedBy(t, 1)
			cancel()
			checkOutcomes(t, <-result, append(expected(r.menu, events[:1]), parcel.Outcome{}, parcel.Outcome{}))

			for range 20 {
				events = nearThreshold(4)
				checkOutcomes(t, r.judge(t.Context(), r.load(events...)), expected(r.menu, events))
			}
			eventually(t, "every worker is idle", func() bool { return len(r.idleWorkers()) == 2 })
		})
	}
}

func TestWorkersShareOneBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 3})
	r.prepare(t)
	stuck := toy{Fault: menutest.Sleep}
	b, result := r.load(stuck, stuck, stuck), make(chan error)
	go func() {
		_, err := r.Judge(t.Context(), b, make([]parcel.Outcome, 3))
		result <- err
	}()
	if r.claimedBy(t, 2); r.deaths() > 0 {
		t.Error("the third event waited for the first two")
	}
	if err := errors.Join(r.Close(), <-result); !errors.Is(err, ErrClosed) {
		t.Errorf("closing gave %v", err)
	}
}

func TestSkipMenusAndStages(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	b := r.load(toy{Fault: menutest.Exit}, toy{Pt: []float64{15}}, toy{Fault: menutest.Panic})
	b.Skip, b.Full = []bool{true, false, false}, false
	kept, parked := parcel.Outcome{Reason: parcel.Incomplete}, parcel.Outcome{Reason: parcel.Parked, Failed: menutest.Hard.Union(menutest.Soft)}
	for gain := range 3 * mostPlans {
		b.Menu = menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain*(gain%2)))
		want := []parcel.Outcome{{Reason: parcel.Stage1}, {Reason: parcel.Parked, Passed: menutest.Hard}}[gain%2]
		got := []parcel.Outcome{kept, kept, kept}
		if _, err := r.Judge(t.Context(), b, got); err != nil {
			t.Fatal(err)
		}
		checkOutcomes(t, got, []parcel.Outcome{kept, want, parked})
	}
	b.Menu = menutest.Parse(t, string(menu.None))
	checkOutcomes(t, r.judge(t.Context(), b), []parcel.Outcome{{}, {Reason: parcel.NoMenu}, {Reason: parcel.NoMenu}})
}

func TestAddedTimeIsMeasuredButMeetsNoLimit(t *testing.T) {
	t.Parallel()
	const added = 3 * setAsideLimit
	r := newRig(t, PoolConfig{Workers: 1})
	b, out := r.load(toy{Work: uint32(added)}), make([]parcel.Outcome, 1)
	b.Full, b.Progress = false, new(atomic.Uint64)
	if cpu, err := r.Judge(t.Context(), b, out); err != nil || cpu < added || out[0].Reason != parcel.Stage1 {
		t.Errorf("got %v after %v of CPU; error %v", out[0].Reason, cpu, err)
	}
	if times := r.measures.stageNs[0].Distribution(); times.Count() != 1 || times.Max < int64(added) || b.Progress.Load() < 2 {
		t.Errorf("recorded %d times, the longest %d ns, and progress %d", times.Count(), times.Max, b.Progress.Load())
	}
}

func TestTheWidestMenuGivesTheSameOutcomesInBatches(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 2})
	r.menu = menutest.Parse(t, menutest.Wide())
	events := make([]toy, 700)
	for i := range events {
		events[i].Pt = []float64{float64(i % 2 * 6 * i)}
	}
	b, ev := r.load(events...), menutest.NewEvaluator(r.menu, menutest.Boards)
	b.Setting.Early = true
	var want []parcel.Outcome
	for id, e := range events {
		want = append(want, ev.Full(e.View(testRun, uint64(id)), b.Setting))
	}
	checkOutcomes(t, r.judge(t.Context(), b), want)
}

func TestPartOfAnEventIsRejectedOrNeededWhole(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	b := r.load(toy{}, toy{Pt: []float64{30}}, toy{})
	b.Full, b.Partly, b.Asked = false, true, make([]parcel.Set, 3)
	r.config.Arena.Offsets(0, 3*menutest.Boards)[2*menutest.Boards] = event.Unfetched
	checkOutcomes(t, r.judge(t.Context(), b), []parcel.Outcome{{Reason: parcel.Stage1, Partly: true}, {}, {}})
	if want := []parcel.Set{"", "", parcel.SetOf(0)}; !slices.Equal(b.Asked, want) {
		t.Errorf("the events asked for the boards %q", b.Asked)
	}
}

// The beam waits for stage one, so a hang costs it a fraction of the limit that quarantines.
func TestStageOneSetsSlowEventsAside(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	b := r.load(toy{Fault: menutest.Spin}, toy{})
	b.Full = false
	checkOutcomes(t, r.judge(t.Context(), b), []parcel.Outcome{{Reason: parcel.Suspect}, {Reason: parcel.Stage1}})
	count := func(family string) int64 {
		return r.config.Metrics.Counter(telemetry.Labelled(family, model.AlgorithmLabel(r.menu.Version, "toy_particles"))).Value()
	}
	if count(model.AlgorithmStops) != 1 || count(model.AlgorithmFatal) != 0 {
		t.Errorf("counted %v", r.config.Metrics.Snapshot().Counters)
	}
}

func TestMassesOfSavedEventsAreRecorded(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, menutest.Text+"      - {algorithm: dimuons}")
	b := r.load(toy{Pt: []float64{4, 4}}, toy{Pt: []float64{2, 2}}, toy{Pt: []float64{30}})
	b.Setting.Level = 0
	r.judge(t.Context(), b)
	if masses := r.config.Metrics.Histogram("dimuon_mass_mev").Distribution(); masses.Count() != 1 || masses.Max != 91250 {
		t.Errorf("recorded %d masses, up to %d MeV", masses.Count(), masses.Max)
	}
}

// BenchmarkBatch gives the pool's overhead, as the toy algorithms cost next to nothing.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{1, 30, 300} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r := newRig(b, PoolConfig{Workers: 2})
			batch, out := r.load(make([]toy, size)...), make([]parcel.Outcome, size)
			batch.Full = false
			cpu := func() time.Duration {
				total := cputime.Own()
				for _, w := range r.idleWorkers() {
					total += cputime.Of(w.Pid())
				}
				return total
			}
			before := cpu()
			for b.Loop() {
				if _, err := r.Judge(context.Background(), batch, out); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(cpu()-before)/float64(b.N*size), "cpu-ns/event")
		})
	}
}
