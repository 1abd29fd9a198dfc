package ledger

import (
	"bytes"
	"os"
	"regexp"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/siteversion"
)

// keysOfSecondVersion returns the JSON keys that no type had in site version 1.
var keysOfSecondVersion = sync.OnceValues(func() (keys []string, err error) {
	first, err := os.ReadFile("../../siteversion/testdata/version-1.txt")
	if err != nil {
		return nil, err
	}
	second, err := os.ReadFile("../../siteversion/testdata/version-2.txt")
	for _, field := range regexp.MustCompile(`\.(\w+)\(json\)`).FindAllSubmatch(second, -1) {
		if !bytes.Contains(first, field[0]) {
			keys = append(keys, string(field[1]))
		}
	}
	return keys, err
})

// checkWayBack fails if a ledger at site version 1 stores a key for which that version's program would refuse to lead.
func (r *rig) checkWayBack(puts map[string][]byte) {
	if r.SiteVersion() != siteversion.First {
		return
	}
	keys, err := keysOfSecondVersion()
	r.must(err)
	for name, record := range puts {
		for _, key := range keys {
			if bytes.Contains(record, []byte(`"`+key+`":`)) {
				r.Fatalf("at site version 1, the record %s has the new key %q", name, key)
			}
		}
	}
}

func TestACommandWithNothingToDoLeavesTheWayBackOpen(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.First, siteversion.Second} {
		r := newRig(t, 1)
		r.head.SiteVersion = version
		_, err := Once(r.Ledger, "token", func() (int, error) { return 0, nil })
		r.must(err)
		if r.flush(); !r.FoundNothingToDo("token") {
			t.Errorf("at version %d, the leader does not know that the command had nothing to do", version)
		}
		if r.elect(); version == siteversion.Second && !r.FoundNothingToDo("token") {
			t.Error("the next leader does not know that the command had nothing to do")
		}
	}
}
