package control

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// leaderWithOwnBoards has no ledger, so it would panic if it went on to store a menu.
func leaderWithOwnBoards(t *testing.T) *leader {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	s.BoardProgram = []string{"driver"}
	return &leader{site: s}
}

func TestAStoredMenuWithoutStageTwosFingerprintsGetsThemBeforeItIsPutInForceAgain(t *testing.T) {
	l, m := leaderWithOwnBoards(t), menutest.Parse(t, menutest.Text+"stage2_calibration: {toy_gain: 2}")
	fingerprints := maps.Clone(must(l.admitMenu(t.Context(), m)))
	whole := must(m.WithFingerprints("this", fingerprints))
	if text, err := l.readmitMenu(t.Context(), whole); err != nil || text != nil {
		t.Errorf("with all its fingerprints: %v", err)
	}
	maps.DeleteFunc(fingerprints, func(name, _ string) bool { return strings.HasSuffix(name, " stage2") })
	text := must(l.readmitMenu(t.Context(), must(m.WithFingerprints("earlier", fingerprints))))
	if got := must(menu.ParseStored(m.Version, text)).Fingerprints; !maps.Equal(got, whole.Fingerprints) {
		t.Errorf("it gets the fingerprints %v, and not %v", got, whole.Fingerprints)
	}
	for name := range fingerprints {
		fingerprints[name] = "other"
	}
	if _, err := l.readmitMenu(t.Context(), must(m.WithFingerprints("earlier", fingerprints))); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("with changed algorithms: %v", err)
	}
}

func TestAMenuWhoseSampleShowsNothingIsNotAdmitted(t *testing.T) {
	for evidence, admitted := range map[string]bool{`""`: false, "varied": true} {
		m := menutest.Parse(t, "{name: m, release: r, release_algorithms: {r: [{name: hits, version: 1, stage: 1, columns: [x], sample: {evidence: "+evidence+"}}]},"+
			"streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: hits}]}]}")
		if _, err := leaderWithOwnBoards(t).admitMenu(t.Context(), m); (err == nil) != admitted || err != nil && !errors.Is(err, rpc.ErrConflict) {
			t.Errorf("with the evidence %s: %v", evidence, err)
		}
	}
}
