package menu_test

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestEverySpellingOfAValueGivesTheSameMenu(t *testing.T) {
	const text = "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, switchable: %s, enabled: %s, sample: %s}]}"
	usual := menutest.Parse(t, fmt.Sprintf(text, "true", "false", "16"))
	for _, values := range [][]any{{"TRUE", "False", "0x10"}, {"True", "FALSE", "0o20"}} {
		if m := menutest.Parse(t, fmt.Sprintf(text, values...)); m.Version != usual.Version || m.Respelled == "" || usual.Respelled != "" {
			t.Errorf("%v gives version %s, and notes %q", values, m.Version, m.Respelled)
		}
	}
}
