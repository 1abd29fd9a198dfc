package ledger

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/siteversion"
)

// newKeys returns the JSON keys that the newest site version has, and that no type had in the one before.
var newKeys = sync.OnceValues(func() (keys []string, err error) {
	const formats = "../../siteversion/testdata/version-%d.txt"
	before, err := os.ReadFile(fmt.Sprintf(formats, siteversion.Spoken().Oldest))
	if err != nil {
		return nil, err
	}
	newest, err := os.ReadFile(fmt.Sprintf(formats, siteversion.Spoken().Newest))
	for _, field := range regexp.MustCompile(`\.(\w+)\(json\)`).FindAllSubmatch(newest, -1) {
		if !bytes.Contains(before, field[0]) {
			keys = append(keys, string(field[1]))
		}
	}
	return keys, err
})

// checkWayBack fails if a ledger at the previous site version stores a key for which that version's program would refuse to lead.
func (r *rig) checkWayBack(puts map[string][]byte) {
	if r.SiteVersion() != siteversion.Spoken().Oldest {
		return
	}
	keys, err := newKeys()
	r.must(err)
	for name, record := range puts {
		for _, key := range keys {
			if bytes.Contains(record, []byte(`"`+key+`":`)) {
				r.Fatalf("at site version %d, the record %s has the new key %q", r.SiteVersion(), name, key)
			}
		}
	}
}

func TestEveryLeaderKnowsThatACommandHadNothingToDo(t *testing.T) {
	r := newRig(t, 1)
	_, err := Once(r.Ledger, "token", func() (int, error) { return 0, nil })
	r.must(err)
	if r.flush(); !r.FoundNothingToDo("token") {
		t.Error("the leader does not know that the command had nothing to do")
	}
	if r.elect(); !r.FoundNothingToDo("token") {
		t.Error("the next leader does not know that the command had nothing to do")
	}
}
