package scenario

import "testing"

func TestFreeingTakesEverySpellingOfATruthValue(t *testing.T) {
	for text, frees := range map[string]bool{"TRUE": true, "True": true, "FALSE": false, "False": false} {
		var f Freeing
		if err := f.SetShort(text); err != nil || (f.After != nil) != frees {
			t.Errorf("%s gives %+v and %v", text, f, err)
		}
	}
}
