package judge

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	examples := func() []event.Event {
		return []event.Event{*toy{Pt: []float64{3}}.View(1, 1), *toy{Pt: []float64{3, 4}}.View(1, 2)}
	}
	register := func(spec trigger.Spec, setUp func(trigger.Setup) trigger.Func) {
		spec.Version, spec.Stage, spec.Columns = 1, 1, []string{"x"}
		spec.New = func(s trigger.Setup) trigger.Algorithm { return setUp(s) }
		trigger.Register(spec)
	}
	// Like a real decoder, this finds nothing in another detector's events.
	decode := func(s trigger.Setup) trigger.Func {
		return func(in *trigger.Input, out *trigger.Table) {
			if s.Boards == menutest.Boards {
				out.Add(float64(len(in.Event.Payload(0))))
			}
		}
	}
	total := func(s trigger.Setup) trigger.Func {
		return func(in *trigger.Input, out *trigger.Table) {
			var sum float64
			for _, x := range in.Needs[0].Values {
				sum += x
			}
			out.Add(s.Calibration["total_gain"] * sum)
		}
	}
	gain := map[string]float64{"total_gain": 1}
	register(trigger.Spec{Name: "decoder"}, decode)
	register(trigger.Spec{Name: "total", Needs: []string{"decoder"}, Calibration: gain}, total)
	register(trigger.Spec{Name: "sampled_decoder", Examples: examples}, decode)
	register(trigger.Spec{Name: "sampled_total", Needs: []string{"sampled_decoder"}, Calibration: gain}, total)
	// Alignment 1 is built in, alignment 2 is the model file, and there are no others.
	register(trigger.Spec{Name: "aligned", Calibration: map[string]float64{"alignment": 0}}, func(s trigger.Setup) trigger.Func {
		file, _ := os.ReadFile(os.Getenv(modelVariable))
		if number := s.Calibration["alignment"]; number == 1 {
			file = nil
		} else if number != 2 || len(file) == 0 {
			panic(fmt.Sprint("there is no alignment ", number))
		}
		return func(in *trigger.Input, out *trigger.Table) { out.Add(float64(len(file) + in.Event.Size())) }
	})
	register(trigger.Spec{Name: "for_fixed_boards"}, func(s trigger.Setup) trigger.Func {
		if s.Boards != menu.FixedBoards {
			panic("wrong geometry")
		}
		return func(in *trigger.Input, out *trigger.Table) { out.Add(float64(in.Event.Size())) }
	})
}

var realDetector = Detector{Boards: menutest.Boards, Real: true}

// inStageTwo is a menu whose one line parks every event, and saves it if the algorithm gives a row.
func inStageTwo(t *testing.T, algorithm, constants string) *menu.Menu {
	return menutest.Parse(t, "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, sample: 1, stage2: [{algorithm: "+algorithm+"}]}]\n"+constants)
}

// admitted is a menu as control stores it.
func admitted(t *testing.T, m *menu.Menu) *menu.Menu {
	t.Helper()
	fingerprints, _, err := Admit(t.Context(), m, realDetector)
	if err == nil {
		m, err = m.WithFingerprints("control", fingerprints)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAdmission(t *testing.T) {
	newModel(t)("right")
	for _, c := range []struct{ algorithm, constants, refusal, warning string }{
		{algorithm: "decoder", refusal: "algorithm decoder gives no rows"},
		{algorithm: "total", refusal: "algorithms decoder, total give no rows"},
		{algorithm: "sampled_total"},
		{algorithm: "modelled", warning: "the same rows"},
		{algorithm: "aligned", constants: "stage2_calibration: {alignment: 2}"}, // its instance with alignment 0 never judges
		{algorithm: "aligned", constants: "calibration: {alignment: 77}", refusal: "aligned cannot start for a detector of 2 boards: its Spec.New panicked: there is no alignment 77"},
		{algorithm: "aligned", constants: "calibration: {alignment: 1}\nstage2_calibration: {alignment: 77}", refusal: "aligned (under stage2_calibration) cannot start"},
		{algorithm: "for_fixed_boards", refusal: "wrong geometry"},
		{algorithm: "exits", refusal: "ended the process"},
	} {
		_, warnings, err := Admit(t.Context(), inStageTwo(t, c.algorithm, c.constants), realDetector)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) ||
			(warnings == nil) != (c.warning == "") || !strings.Contains(fmt.Sprint(warnings), c.warning) {
			t.Errorf("%+v: got %v and the warnings %q", c, err, warnings)
		}
	}
	if _, warnings, err := Admit(t.Context(), inStageTwo(t, "decoder", ""), Detector{Boards: 48}); err != nil || len(warnings) != 1 {
		t.Errorf("for the synthetic detector: got %v and the warnings %q", err, warnings)
	}
}

func TestARefusedMenuIsAdmittedOnceItsFileIsThere(t *testing.T) {
	write, m := newModel(t), inStageTwo(t, "aligned", "calibration: {alignment: 2}")
	if _, _, err := Admit(t.Context(), m, realDetector); err == nil {
		t.Fatal("the menu is admitted without its file")
	}
	write("right")
	admitted(t, m)
}

func TestAWrongModelUnderStageTwosConstantsJudgesNothing(t *testing.T) {
	// In the first case the node has the wrong file from its start. In the second only a judging process can notice it.
	for _, checkedBefore := range []bool{false, true} {
		write := newModel(t)
		write("right")
		m := admitted(t, inStageTwo(t, "aligned", "calibration: {alignment: 1}\nstage2_calibration: {alignment: 2}"))
		if err := Check(t.Context(), m); err != nil {
			t.Fatal(err)
		}
		if write("a wrong copy"); !checkedBefore {
			forgetFingerprints()
		}
		r := newRig(t, PoolConfig{Workers: 1})
		b, out := r.load(toy{}), make([]parcel.Outcome, 1)
		b.Menu = m
		if _, err := r.Judge(t.Context(), b, out); out[0].Reason != parcel.Unjudged || !errors.As(err, new(menu.ChangedError)) {
			t.Errorf("checked before: %v; got %v and %v", checkedBefore, out[0].Reason, err)
		}
	}
}

func TestAnAlgorithmIsCheckedOnTheExamplesOfThoseThatItNeeds(t *testing.T) {
	newModel(t)
	// Another gain stands for another program's code.
	first, halved := admitted(t, inStageTwo(t, "sampled_total", "")), admitted(t, inStageTwo(t, "sampled_total", "calibration: {total_gain: 0.5}"))
	if first.Fingerprints["sampled_total"] == halved.Fingerprints["sampled_total"] {
		t.Errorf("both have the fingerprints %v", first.Fingerprints)
	}
}

func TestAMenuWithTheFingerprintsOfAnEarlierKestrelStillJudges(t *testing.T) {
	newModel(t)
	// Those had no entry for stage two's constants, and left borrowed examples out.
	m := inStageTwo(t, "sampled_total", "stage2_calibration: {total_gain: 2}")
	former := maps.Clone(admitted(t, m).Fingerprints)
	maps.DeleteFunc(former, func(name, _ string) bool { return strings.Contains(name, " ") })
	former["sampled_total"] = formatHash(xxh3.HashString(strings.Repeat("0x0p+00 \n", menu.FixedEvents)))
	forgetFingerprints()
	r := newRig(t, PoolConfig{Workers: 1})
	var err error
	if r.menu, err = m.WithFingerprints("earlier", former); err != nil || r.menu.Version != m.Version {
		t.Fatal(err)
	}
	if got := r.judge(t.Context(), r.load(toy{})); got[0].Reason != parcel.Saved || r.deaths() > 0 {
		t.Errorf("got %+v, after %d deaths", got, r.deaths())
	}
}
