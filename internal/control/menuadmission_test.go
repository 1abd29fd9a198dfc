package control

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/trigger"
)

func TestMain(m *testing.M) {
	trigger.Register(trigger.Spec{Name: "lacks_model", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm { panic("no model") }})
	judge.ChildMain()
	os.Exit(m.Run())
}

// leaderWithOwnBoards has no ledger, so it would panic if it went on to store a menu.
func leaderWithOwnBoards(t *testing.T) *leader {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	s.BoardProgram = []string{"driver"}
	return &leader{site: s}
}

func TestAMenuThatCannotStartOrCannotBeCheckedIsNotStored(t *testing.T) {
	for algorithm, want := range map[string]string{"lacks_model": "Spec.New panicked: no model", "toy_fragile": "Spec.Examples"} {
		text := menutest.Text + "  - {name: l, stream: extra, stage1: [{algorithm: " + algorithm + "}]}"
		_, err := leaderWithOwnBoards(t).putMenu(caller{ctx: t.Context()}, userapi.MenuFile{Text: []byte(text)})
		if !errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), algorithm) || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: %v", algorithm, err)
		}
	}
}

func TestAStoredMenuWithoutStageTwosFingerprintsIsNotPutInForceAgain(t *testing.T) {
	l, m := leaderWithOwnBoards(t), menutest.Parse(t, menutest.Text+"stage2_calibration: {toy_gain: 2}")
	fingerprints := maps.Clone(must(l.admitMenu(t.Context(), m)))
	if err := l.readmitMenu(t.Context(), must(m.WithFingerprints("this", fingerprints))); err != nil {
		t.Errorf("with all its fingerprints: %v", err)
	}
	maps.DeleteFunc(fingerprints, func(name, _ string) bool { return strings.HasSuffix(name, " stage2") })
	if err := l.readmitMenu(t.Context(), must(m.WithFingerprints("earlier", fingerprints))); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("without stage two's: %v", err)
	}
}
