package sitefile

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
)

func TestAutoMaskIsOffUnlessGivenAndSurvivesSaving(t *testing.T) {
	for keys, want := range map[string]*site.AutoMask{
		"":                          nil,
		"scenario: {auto_mask: {}}": {After: time.Second, UnmaskAfter: 5 * time.Second, AtMost: 8},
		"board_program: none\nauto_mask: {after: 2s, at_most: 60, unmask_after: 1m, never: [0-2, 7]}": {After: 2 * time.Second, UnmaskAfter: time.Minute, AtMost: 60, Never: []int{0, 1, 2, 7}},
	} {
		s, path := parse(t, threeStores+keys), filepath.Join(t.TempDir(), site.FileName)
		if err := s.Save(path); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(path); err != nil || !reflect.DeepEqual(s.AutoMask, want) || !reflect.DeepEqual(again.AutoMask, want) {
			t.Errorf("%q gives %+v, and loading it again gives %+v, %v", keys, s.AutoMask, again, err)
		}
	}
}

func TestAnAutoMaskThatMakesNoSenseIsRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"{after: 0s}": "auto_mask.after", "{unmask_after: 0s}": "auto_mask.unmask_after", "{at_most: 0}": "auto_mask.at_most",
		"{never: [9-3]}": "not a board", "{never: [480]}": "no board 480", "{limit: 3}": "limit", "true": "auto_mask",
	} {
		if _, err := Parse("site.yaml", []byte(threeStores+"auto_mask: "+keys)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", keys, err)
		}
	}
}
