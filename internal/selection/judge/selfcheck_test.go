package judge

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	register := func(name string, needs []string, setUp func(trigger.Setup) (value func(*trigger.Input) int)) {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"x"}, Needs: needs, New: func(s trigger.Setup) trigger.Algorithm {
			value := setUp(s)
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(value(in))) })
		}})
	}
	trigger.Register(trigger.Spec{
		Name: "many_examples", Version: 1, Stage: 1, Columns: []string{"x"},
		Examples: func() []event.Event { return slices.Repeat([]event.Event{*toy{}.View(1, 1)}, 500) },
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { mark(); out.Add(1) })
		},
	})
	var latest, first int
	var once sync.Once
	register("latest_boards", nil, func(s trigger.Setup) func(*trigger.Input) int {
		latest = s.Boards
		return func(*trigger.Input) int { return latest }
	})
	register("needs_boards", []string{"latest_boards"}, func(trigger.Setup) func(*trigger.Input) int {
		return func(in *trigger.Input) int { return int(in.Needs[0].Values[0]) }
	})
	register("first_boards", nil, func(s trigger.Setup) func(*trigger.Input) int {
		once.Do(func() { first = s.Boards })
		return func(*trigger.Input) int { return first }
	})
	for name, unmaps := range map[string]bool{"mapped": false, "unmapped": true} {
		register(name, nil, func(trigger.Setup) func(*trigger.Input) int {
			file, _ := os.Open(os.Getenv(modelVariable))
			defer closeFiles(file)
			model, _ := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
			weight := int(model[0])
			if unmaps {
				_ = unix.Munmap(model)
			}
			return func(*trigger.Input) int { return weight }
		})
	}
	for name, needs := range map[string][]string{"link_a": nil, "link_b": {"link_a"}, "link_c": {"link_b"}, "link_d": {"link_c"}} {
		register(name, needs, func(trigger.Setup) func(*trigger.Input) int {
			mark()
			marks() // which reads a file
			return func(*trigger.Input) int { return 1 }
		})
	}
	register("panics_on_foreign", nil, func(s trigger.Setup) func(*trigger.Input) int {
		mark()
		return func(*trigger.Input) int { return 1 / (s.Boards - menu.FixedBoards) }
	})
}

func TestTheCheckLeavesAnAlgorithmsPackageVariablesAsTheyWere(t *testing.T) {
	for _, algorithm := range []string{"latest_boards", "needs_boards", "first_boards"} {
		newModel(t)
		t.Cleanup(stateful.Clear)
		m, r := stored(t, `"any(`+algorithm+`, x != 24)"`), newRig(t, PoolConfig{Workers: 1})
		for range 2 {
			if got, err := r.stageOneOf(m); got != parcel.Parked || err != nil {
				t.Errorf("with %d boards, %s gave %v and %v", menutest.Boards, algorithm, got, err)
			}
		}
	}
}

func TestAMappedModelIsCheckedAtEachSetUp(t *testing.T) {
	write := newModel(t)
	write("a")
	first, next := stored(t, "{algorithm: mapped, cuts: [x < 98]}"), stored(t, "{algorithm: mapped, cuts: [x < 99]}")
	r := newRig(t, PoolConfig{Workers: 1})
	if got, err := r.stageOneOf(first); got != parcel.Parked || err != nil {
		t.Fatalf("got %v and %v", got, err)
	}
	r.dropInstances()
	write("z")
	if got, err := r.stageOneOf(next); got != parcel.Unjudged || !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestPanicsOnTheFixedEventsCostAJudgingProcessNoSetUps(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: panics_on_foreign}")
	write("")
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Parked || err != nil || marks() > 3 {
		t.Errorf("got %v and %v, after %d set-ups", got, err, marks())
	}
}

func TestAJudgingProcessChecksItselfOnAFewOfManyExamples(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: many_examples}")
	if forgetFingerprints(); Check(t.Context(), m) != nil { // as on a farm node, which has not stored the menu
		t.Fatal("the menu is refused")
	}
	write("")
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Parked || err != nil || marks() != menu.FixedEvents+briefExamples+1 {
		t.Errorf("got %v and %v, after %d events", got, err, marks())
	}
}

func TestEachAlgorithmOfAChainIsSetUpThreeTimes(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: link_d}")
	write("")
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Parked || err != nil || marks() != 4*3 {
		t.Errorf("got %v and %v, after %d set-ups", got, err, marks())
	}
}
