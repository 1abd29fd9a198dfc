package disks

import (
	"testing"

	"valmont.example/kestrel/internal/site"
)

// Earlier programs left the notes of a former address where they were.
func TestAPlaceThatHasItsNoteTakesNoneOfAFormerAddress(t *testing.T) {
	s := &site.Site{Dir: t.TempDir(), Credentials: t.TempDir()}
	former, now := PlaceOf(s, site.Node{Role: site.Store, Host: "127.0.0.1"}), PlaceOf(s, site.Node{Role: site.Store, Host: "127.0.0.2"})
	label, err := Format(now.Folder)
	if err != nil {
		t.Fatal(err)
	}
	former.note = former.secondNote
	for _, p := range []Place{former, now} {
		if err := p.Remember(label, false); err != nil {
			t.Fatal(err)
		}
	}
	now.followAddress(label.ID)
	if stale, adopted := readNote(now.secondNote); adopted {
		t.Errorf("its second note is now %+v", stale)
	}
}
