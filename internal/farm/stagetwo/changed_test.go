package stagetwo

import (
	"errors"
	"slices"
	"testing"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAnAcceptedMenuIsRefusedOnceItsAlgorithmIsFoundToDiffer(t *testing.T) {
	m, err := menutest.Parse(t, menutest.Text).WithFingerprints("another model", map[string]string{"toy_particles": "0123456789abcdef"})
	if err != nil {
		t.Fatal(err)
	}
	ms := &menus{
		control: storedMenus{texts: map[string][]byte{m.Version: m.Text}}, metrics: telemetry.NewSet(),
		runnable: lru.New(menu.CachedMenus), refusals: map[string]string{m.Version: ""},
	}
	ms.runnable.Add(m.Version, m)
	if _, err := ms.Get(t.Context(), m.Version); !errors.As(err, new(refusalError)) || !slices.Equal(ms.Refused(), []string{m.Version}) {
		t.Errorf("got %v, and it refuses %v", err, ms.Refused())
	}
}
