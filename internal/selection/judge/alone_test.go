package judge

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/telemetry"
	"valmont.example/kestrel/trigger"
)

func init() {
	register := func(name string, constants map[string]float64, run func(trigger.Setup, *trigger.Table)) {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"pt", "eta", "phi", "charge"}, Calibration: constants, New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { run(s, out) })
		}})
	}
	register("touchy", map[string]float64{"touchy_exits": 0}, func(s trigger.Setup, out *trigger.Table) {
		if out.Add(1, 0, 0, 1); s.Calibration["touchy_exits"] > 0 {
			os.Exit(3)
		}
	})
	register("fussy", map[string]float64{"fussy_panics": 0}, func(s trigger.Setup, out *trigger.Table) {
		if out.Add(1, 0, 0, 1); s.Calibration["fussy_panics"] > 0 {
			panic("no table for these constants")
		}
	})
	// The helper holds all the worker's pipes, as a forked helper does, for longer than the test may take.
	register("helped", nil, func(trigger.Setup, *trigger.Table) {
		helper := exec.Command("tail", "--pid", fmt.Sprint(os.Getppid()), "-f", os.DevNull)
		for fd := 3; fd < 64; fd++ {
			if target, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); strings.HasPrefix(target, "pipe:") {
				helper.ExtraFiles = append(helper.ExtraFiles, os.NewFile(uintptr(fd), ""))
			}
		}
		if helper.Start() != nil {
			panic("no helper")
		}
		syscall.Exit(3)
	})
	register("crowd", nil, func(_ trigger.Setup, out *trigger.Table) {
		for i := range 200 {
			out.Add(float64(2+i), 0, float64(i)/100, 1)
		}
	})
}

func (r *rig) alone(text string) (parcel.Outcome, bool) {
	r.menu = menutest.Parse(r.t, "name: m\nstreams: {s: {priority: protected}}\n"+text)
	outcome, fatal, err := judgeAlone(r.t.Context(), r.config, r.load(toy{}), new(bool))
	if err != nil {
		r.t.Fatal(err)
	}
	return outcome, fatal
}

func (r *rig) counted(family string) (sum int64) {
	for _, n := range telemetry.Family(r.config.Metrics.Snapshot().Counters, family) {
		sum += n
	}
	return sum
}

func TestACrashUnderOneStagesConstantsFailsOnlyThatStagesLines(t *testing.T) {
	const lines = "\nlines: [{name: first, stream: s, stage1: [{algorithm: touchy}]}, {name: second, stream: s, sample: 1, stage2: [{algorithm: touchy}]}]"
	first, second, r := parcel.SetOf(0), parcel.SetOf(1), newRig(t, PoolConfig{Workers: 1})
	for constants, want := range map[string][2]parcel.Set{
		"stage2_calibration: {touchy_exits: 1}":                                 {first, second},
		"calibration: {touchy_exits: 1}\nstage2_calibration: {touchy_exits: 0}": {second, first},
	} {
		if got, fatal := r.alone(constants + lines); !fatal || got.Reason != parcel.Debug || got.Fired != want[0] || got.Failed != want[1] {
			t.Errorf("with %q the event is %+v", constants, got)
		}
	}
}

func TestACrashIsNoticedThoughAHelperLivesOn(t *testing.T) {
	if got, fatal := newRig(t, PoolConfig{Workers: 1}).alone("lines: [{name: l, stream: s, stage1: [{algorithm: helped}]}]"); !fatal || got.Reason != parcel.Debug {
		t.Errorf("the event is %+v", got)
	}
}

// The menu is made wider until its formulas take longer than an algorithm may, whatever the processor.
func TestFormulasThatTakeLongTogetherAreNoHang(t *testing.T) {
	t.Parallel()
	for lines := 64; ; {
		r := newRig(t, PoolConfig{Workers: 1})
		var text strings.Builder
		for i := range lines {
			fmt.Fprintf(&text, "- {name: l%d, stream: s, stage1: [{algorithm: crowd}], stage2: [\"none(pairs(filter(crowd, pt > 1.%04d), crowd), mass > 1e6)\"]}\n", i, i)
		}
		got, fatal := r.alone("lines:\n" + text.String())
		if fatal || got.Reason != parcel.Saved || got.Fired.Len() != lines {
			t.Fatalf("under %d lines the event is %v, with %d fired", lines, got.Reason, got.Fired.Len())
		}
		took := time.Duration(r.measures.stageNs[1].Distribution().Max)
		if took > release.DefaultLimits.Event*9/8 || lines == menu.MaxLines {
			return
		}
		lines = min(lines*int(release.DefaultLimits.Event*3/2)/int(took), menu.MaxLines)
	}
}

func TestADeathOnPartOfAnEventCountsAgainstNoAlgorithm(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	b := r.load(toy{Fault: menutest.Exit})
	b.Full, b.Partly = false, true
	if got := r.judge(t.Context(), b)[0]; got.Reason.Final() || r.deaths() != 1 || r.counted(model.AlgorithmStops)+r.counted(model.AlgorithmFatal) > 0 {
		t.Errorf("the event is %+v, and the counts %v", got, r.config.Metrics.Snapshot().Counters)
	}
}

func TestStageOneTriesSomeOfItsSuspectsAloneIfTheyKeepComing(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	b := r.load(toy{}, toy{Fault: menutest.Exit})
	b.Full = false
	r.judge(t.Context(), b)
	if eventually(t, "a probe is wanted", r.probes.wanted.Load); r.counted(model.AlgorithmStops) != 1 || r.counted(model.AlgorithmFatal) != 0 {
		t.Errorf("after one suspect the counts are %v", r.config.Metrics.Snapshot().Counters)
	}
	r.judge(t.Context(), b)
	if eventually(t, "a trial", func() bool { return r.counted(model.AlgorithmTrials) == 1 }); r.counted(model.AlgorithmFatal) != 1 {
		t.Errorf("after two the counts are %v", r.config.Metrics.Snapshot().Counters)
	}
}

func TestAPanicUnderStageTwosConstantsIsNoted(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, "name: m\nstreams: {s: {priority: protected}}\nstage2_calibration: {fussy_panics: 1}\n"+
		"lines: [{name: l, stream: s, stage1: [{algorithm: fussy}], stage2: [{algorithm: fussy}]}]")
	var panicked bool
	if _, _, err := judgeAlone(t.Context(), r.config, r.load(toy{}), &panicked); err != nil || !panicked {
		t.Errorf("got %v and %v", panicked, err)
	}
}

func TestAFailureOnAnIncompleteEventCountsAgainstNoAlgorithm(t *testing.T) {
	for masked, want := range map[parcel.Set]int64{"": 0, parcel.SetOf(0): 1} {
		r := newRig(t, PoolConfig{Workers: 1})
		for _, fault := range []menutest.Fault{menutest.Panic, menutest.Exit} {
			b := r.load(toy{Fault: fault})
			b.Full, b.Setting.Masked, r.config.Arena.Offsets(0, b.Boards)[0] = false, masked, event.Absent
			r.judge(t.Context(), b)
		}
		if r.deaths() != 1 || r.counted(model.AlgorithmStops) != want || r.counted(model.AlgorithmPanics[0]) != want {
			t.Errorf("with %d boards masked the counts are %v", masked.Len(), r.config.Metrics.Snapshot().Counters)
		}
	}
}
