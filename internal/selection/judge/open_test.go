package judge

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// Each algorithm's constant stands for something that no menu shows: the processor's speed, or another program's code.
func init() {
	trigger.Register(trigger.Spec{
		Name: "laborious", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"laborious_seconds": 0},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(*trigger.Input, *trigger.Table) {
				burn(time.Duration(s.Calibration["laborious_seconds"]) * time.Second)
			})
		},
	})
	trigger.Register(trigger.Spec{
		Name: "toy_only", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"toy_only_x": 0},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				if len(in.Event.Offsets) == menutest.Boards {
					out.Add(s.Calibration["toy_only_x"])
				}
			})
		},
	})
}

func TestASlowProcessorDecidesAsAFastOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	taking := func(seconds int) parcel.Reason {
		got, _ := r.alone(fmt.Sprintf("calibration: {laborious_seconds: %d}\nlines: [{name: l, stream: s, stage1: [{algorithm: laborious}]}]", seconds))
		return got.Reason
	}
	openbug.Expect(t, taking(0) != taking(60), "an event goes to debug only on the processor that needs over 2 s")
}

func TestAFingerprintShowsAChangeOutsideItsEvents(t *testing.T) {
	t.Parallel()
	of := func(x string) string {
		got, err := Fingerprints(t.Context(), menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: toy_only}]}\ncalibration: {toy_only_x: "+x+"}"))
		if err != nil {
			t.Fatal(err)
		}
		return got["toy_only"]
	}
	openbug.Expect(t, of("1") == of("2"), "an algorithm that gives other rows on the site's own events keeps its fingerprint")
}

func TestAModelThatIsMappedOnlyDuringALaterSetUpIsNoticed(t *testing.T) {
	if before, _ := bytesRead(); before == 0 {
		t.Skip("this kernel does not count reads, so every set-up is checked")
	}
	write := newModel(t)
	write("a")
	first, next := stored(t, "{algorithm: unmapped, cuts: [x < 98]}"), stored(t, "{algorithm: unmapped, cuts: [x < 99]}")
	for range 5 { // a read by Go's runtime during the set-up has it checked by chance
		write("a")
		forgetFingerprints()
		r := newRig(t, PoolConfig{Workers: 1})
		if got, err := r.stageOneOf(first); got != parcel.Parked || err != nil {
			t.Fatalf("got %v and %v", got, err)
		}
		write("z")
		if _, err := r.stageOneOf(next); err == nil {
			openbug.Expect(t, true, "the set-up leaves no sign of the file, so the new model judges")
			return
		}
	}
	openbug.Expect(t, false, "the set-up leaves no sign of the file, so the new model judges")
}
