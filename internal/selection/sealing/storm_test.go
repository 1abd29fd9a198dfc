package sealing

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// The storm has a fill of its own, so that the sample passes. Only its last event is sound.
const stormFill, stormEvents = 77, 20

// Each algorithm panics on the storm's other events, and on all events once it has panicked in the same process. It gives
// 0 if it runs in the process that set it up, and not in a copy.
func init() {
	var spoiled bool
	for name, a := range map[string]struct{ setUp, run func() }{
		"spoiling":        {func() { time.Sleep(time.Second) }, func() {}},
		"spoiling_file":   {func() { openFile, _ = os.Open(os.DevNull) }, func() {}},
		"spoiling_thread": {func() {}, useAnotherThread},
		"spoiling_helper": {func() { go func() { select {} }() }, func() {}},
		"spoiling_spin":   {func() {}, spinForAGoroutine},
	} {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"copied"}, Calibration: map[string]float64{name + "_storms": 0}, New: func(s trigger.Setup) trigger.Algorithm {
			process := os.Getpid()
			if s.Calibration[name+"_storms"] > 0 && !spoiled {
				a.setUp()
			}
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				if in.Event.Fill != stormFill {
					out.Add(float64(in.Event.Size()))
					return
				}
				a.run()
				if spoiled = spoiled || in.Event.ID != stormEvents-1; spoiled {
					panic("spoiled")
				}
				out.Add(float64(os.Getpid() - process))
			})
		}})
	}
}

var openFile *os.File

func useAnotherThread() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	time.Sleep(time.Millisecond)
}

// spinForAGoroutine needs the scheduler to interrupt it.
func spinForAGoroutine() {
	var done atomic.Bool
	go done.Store(true)
	for began := time.Now(); !done.Load(); {
		if time.Since(began) > time.Second && !done.Load() {
			panic("no answer")
		}
	}
}

func TestAStormOfPanicsThatSpoilAGlobalVariableCostsNoOtherEvent(t *testing.T) {
	r := newRig(t)
	s, err := Program(t.Context(), Options{Boards: menutest.Boards})
	must(t, err)
	r.keep("program", s)
	for name, copied := range map[string]string{"spoiling": "!= 0", "spoiling_file": "== 0", "spoiling_thread": "== 0", "spoiling_helper": "== 0", "spoiling_spin": "== 0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := r.menu("{name: m, calibration: {" + name + "_storms: 1}, streams: {s: {priority: protected}}, " +
				"lines: [{name: l, stream: s, stage1: [{algorithm: " + name + ", cuts: [copied " + copied + "]}]}]}")
			replayer, err := judge.NewReplayer(engine.NewHost(r), 1)
			must(t, err)
			defer func() { must(t, replayer.Close()) }()
			var cases []judge.Case
			for id := range uint64(stormEvents) {
				cases = append(cases, judge.Case{Stored: parcel.Stored{ID: id, Data: toy{}.Bytes(stormFill, id)}, Fill: stormFill, Menu: m, Boards: menutest.Boards})
			}
			got, err := replayer.Replay(t.Context(), cases)
			must(t, err)
			for id, v := range got {
				if want := map[bool]parcel.Reason{true: parcel.Debug, false: parcel.Saved}[id < stormEvents-1]; v.Reason != want || v.TimedOut {
					t.Errorf("event %d is %+v", id, v.Outcome)
				}
			}
		})
	}
}
