package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestARunIsBuiltWithItsOwnCabling(t *testing.T) {
	today := []site.Node{{Boards: 24}, {Index: 1, FirstBoard: 24, Boards: 24}}
	got, err := cabled(today, []int{31, 29})
	if err != nil || !slices.Equal(got, []site.Node{{Boards: 31}, {Index: 1, FirstBoard: 31, Boards: 29}}) || today[0].Boards != 24 {
		t.Errorf("%v, %v", got, err)
	}
	if _, err := cabled(today, []int{20, 20, 20}); err == nil {
		t.Error("a run of three readouts was built from two")
	}
}
