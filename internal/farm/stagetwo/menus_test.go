package stagetwo

import (
	"context"
	"fmt"
	"testing"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// storedMenus is a ledger that answers only for menus' texts, by version.
type storedMenus struct {
	Ledger
	texts map[string][]byte
}

func (s storedMenus) Menu(_ context.Context, version string) (model.Menu, error) {
	return model.Menu{Text: s.texts[version]}, nil
}

func TestANodeThatMeetsManyMenusKeepsFewAndStillAnswersForEach(t *testing.T) {
	stored := storedMenus{texts: map[string][]byte{}}
	ms := &menus{control: stored, runnable: lru.New(menu.CachedMenus), refusals: map[string]string{"unknown": "no such algorithm"}}
	var before string
	for gain := range 2*maxAnswers + 1 {
		m := menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain))
		stored.texts[m.Version] = m.Text
		for _, version := range []string{m.Version, before}[:min(gain+1, 2)] {
			got, err := ms.Get(t.Context(), version)
			if refusal, answered := ms.answers()[version]; err != nil || got.Version != version || !answered || refusal != "" {
				t.Fatalf("menu %d is answered: %v, with %q and %v", gain, answered, refusal, err)
			}
		}
		before = m.Version
	}
	if len(ms.answers()) > maxAnswers+1 || len(ms.Refused()) != 1 {
		t.Errorf("it keeps %d answers, and refuses %v", len(ms.answers()), ms.Refused())
	}
}
