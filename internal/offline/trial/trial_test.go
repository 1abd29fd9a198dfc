package trial

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
)

const withBlindLine = menutest.Text + "  - {name: blind, stream: physics, sample: 10}"

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

func toyCase(e menutest.Event) judge.Case {
	return judge.Case{Stored: parcel.Stored{ID: 1, Data: e.Bytes(1, 1)}, Fill: 1, Boards: menutest.Boards}
}

func TestWhatFailsUnderBeamFailsInATrial(t *testing.T) {
	t.Parallel()
	trial, err := New(nil, Menus{Tried: menutest.Parse(t, menutest.Text)})
	if err != nil {
		t.Fatal(err)
	}
	for _, fault := range []menutest.Fault{0, menutest.Scribble, menutest.Exit, menutest.Sleep} {
		trial.Add(t.Context(), Event{Case: toyCase(menutest.Event{Pt: []float64{30}, Fault: fault}), Weight: 1})
	}
	r, err := trial.Finish()
	if err != nil || r.Panics != 3 || r.Total.Saved != 0.25 || r.FirstPanic != "algorithm toy_particles killed or hung its process" {
		t.Errorf("%d events failed (%s), and %v were saved: %v", r.Panics, r.FirstPanic, r.Total.Saved, err)
	}
}

func TestSharesWorkedByHand(t *testing.T) {
	trial, err := New(nil, Menus{Tried: menutest.Parse(t, withBlindLine)})
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []struct {
		menutest.Event
		weight float64
		class  string
	}{
		{menutest.Event{}, 85, "quiet"},
		{menutest.Event{Pt: []float64{15}}, 6, "signal"},    // passes hard, and fires nothing
		{menutest.Event{Pt: []float64{3, 3}}, 4, "quiet"},   // fires soft
		{menutest.Event{Pt: []float64{30, 3}}, 4, "signal"}, // fires both
		{menutest.Event{Fault: menutest.Panic}, 1, "quiet"}, // only the blind line can judge it
	} {
		trial.Add(t.Context(), Event{toyCase(e.Event), e.weight, []string{e.class}})
	}
	r, err := trial.Finish()
	if err != nil {
		t.Fatal(err)
	}
	hard, soft := r.Lines[0], r.Lines[1]
	for what, pair := range map[string][2]float64{
		"hard in stage one": {hard.Passed, 0.10},
		"hard saved":        {hard.Saved, 0.04},
		"hard alone":        {hard.Alone, 0},
		"soft alone":        {soft.Alone, 0.04 * 0.9},
		"overlap":           {soft.Overlaps[0], 0.04},
		"total":             {r.Total.Saved, 0.08 + 0.92*0.1},
		"physics stream":    {r.Streams[1].Saved, 0.04 + 0.96*0.1},
		"parked at level 0": {r.ParkedByLevel[0], 0.14 + 0.86*0.1},
		"parked at level 2": {r.ParkedByLevel[2], 0.10 + 0.86*0.1 + 0.04*(1-0.9*7/8)},
		"signal by hard":    {r.Classes[1].Lines[0], 0.4},
		"panics":            {float64(r.Panics), 1},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-12 {
			t.Errorf("%s: %g, want %g", what, pair[0], pair[1])
		}
	}
	for _, want := range []string{"hard, soft  4%", "shares of the sample", "1 events would go to debug"} {
		if text := strings.Join(strings.Fields(r.String()), " "); !strings.Contains(text, strings.Join(strings.Fields(want), " ")) {
			t.Errorf("the report lacks %q:\n%s", want, r)
		}
	}
}

func TestGeneratedSampleGivesTheScenariosMix(t *testing.T) {
	if testing.Short() {
		t.Skip("judges a whole library under each line")
	}
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = 48, 12000
	r, err := Generated(t.Context(), nil, Menus{Tried: menutest.Parse(t, string(reco.ReferenceMenu(0, false)))}, sc)
	if err != nil {
		t.Fatal(err)
	}
	if math.Abs(r.Total.Passed/sc.Menu.Stage1Pass-1) > 0.2 || math.Abs(r.Total.Saved/sc.Menu.Saved-1) > 0.2 || !r.Unbiased {
		t.Errorf("the mix is %+v, but the trial gives\n%s", sc.Menu, r)
	}
}

func TestRunSample(t *testing.T) {
	run := archivetest.Example(t)
	var saved uint64
	for _, b := range run.Blocks {
		counts := b.Sheet.Counts()
		saved += counts.Saved - counts.Debug
	}
	reader, m := run.Serve(t).Reader, menutest.Parse(t, string(reco.ReferenceMenu(0, false)))
	if r, err := Run(t.Context(), Menus{Tried: m}, reader, 0, "", 1000); err != nil || uint64(r.Events) != saved || r.Unbiased || r.Total.Saved < 0.9 {
		t.Errorf("%d events were saved; got %v and\n%s", saved, err, r)
	}
	if r, err := Run(t.Context(), Menus{Tried: m}, reader, 0, "", 2); err != nil || r.Events != 2 {
		t.Errorf("a limit of 2 gave %d events and %v", r.Events, err)
	}
	if _, err := Run(t.Context(), Menus{Tried: m}, reader, 0, "nonesuch", 2); err == nil {
		t.Error("a stream that does not exist gave a sample")
	}
}

func TestFileOfBlindEventsIsUnbiased(t *testing.T) {
	m := menutest.Parse(t, withBlindLine)
	front := raw.Front{Header: raw.Header{Boards: menutest.Boards}, Menu: m.Text, Sheet: parcel.Sheet{Fill: 1, Setting: parcel.Setting{Menu: m.Version}}}
	front.Header.Run, front.Header.Menu = 1, m.Version
	front.Sheet.Add(parcel.Verdict{Range: ids.Range{End: 4}, Outcome: parcel.Outcome{Reason: parcel.Saved, Passed: parcel.SetOfWord(4), Fired: parcel.SetOfWord(4), Streams: menutest.Physics}, Held: true})
	var file strings.Builder
	err := raw.Write(&file, front, func(add func(parcel.Stored) error) (err error) {
		for id := uint64(0); id < 4 && err == nil; id++ {
			err = add(parcel.Stored{ID: id, Data: menutest.Event{Pt: []float64{float64(10 * id)}}.Bytes(1, id)})
		}
		return err
	})
	path := filepath.Join(t.TempDir(), "0.raw")
	if err == nil {
		err = os.WriteFile(path, []byte(file.String()), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{path}, 10); err != nil || !r.Unbiased || r.Lines[0].Passed != 0.5 || r.Lines[0].Saved != 0.25 {
		t.Errorf("got %v and\n%s", err, r)
	}
	if r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{path, path}, 10); err != nil || r.Events != 4 {
		t.Errorf("with each event in two files, got %v and\n%s", err, r)
	}
	otherSite := filepath.Join(t.TempDir(), "0.raw")
	if err := os.WriteFile(otherSite, []byte(file.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{path, otherSite}, 10); err != nil || r.Events != 8 {
		t.Errorf("with the same IDs in another site's export, got %v and\n%s", err, r)
	}
}

func TestATrialGivesTheSameBitsEachTime(t *testing.T) {
	const events = 200
	figures := func(order []int) [4]float64 {
		trial, err := New(nil, Menus{Tried: menutest.Parse(t, withBlindLine), Against: menutest.Parse(t, menutest.Text)})
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range order {
			c, e := toyCase(menutest.Event{}), menutest.Event{Pt: []float64{float64(i % 50)}}
			c.ID, c.Data = uint64(i), e.Bytes(1, uint64(i))
			trial.Add(t.Context(), Event{Case: c, Weight: 1 / float64(i+3)})
		}
		r, err := trial.Finish()
		if err != nil {
			t.Fatal(err)
		}
		return [4]float64{r.Total.Saved, r.Total.SavedError, r.Total.BytesError, r.Changes.Total.Net.SavedError}
	}
	if first, second := figures(rand.Perm(events)), figures(rand.Perm(events)); first != second {
		t.Errorf("got %v, and then %v", first, second)
	}
}
