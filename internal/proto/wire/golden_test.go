package wire

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

var update = flag.Bool("update", false, "write the golden file")

// A round trip passes if an encoder and its decoder change together. The previous program has not changed with them.
func TestTheGoldenFramesAreWritten(t *testing.T) {
	const golden = "testdata/version-3.frames"
	full := aStatus // with all that comes after the fields of site version 1
	full.Fills = slices.Clone(full.Fills)
	f := &full.Fills[0]
	f.Outages, f.DropsAssumed, f.Lacked = Outages{ids.Of(ids.One(1)), ids.Of(ids.One(2))}, true, ids.Of(ids.One(3))
	f.Places, f.PlacesSaved = aCall.Fills[0].Places, true

	var text []byte
	for _, message := range []interface{ Append([]byte) []byte }{&grant, &piece, &assign, &report, &handover, &aCall, &aStatus, &full} {
		text = fmt.Appendf(text, "%T %x\n", message, message.Append(nil))
	}
	if *update {
		if err := os.WriteFile(golden, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(golden); err != nil || string(text) != string(want) {
		t.Errorf("the frames are not those in %s (%v). If docs/changing-formats.md allows the change, run this test with -update. They are now:\n%s", golden, err, text)
	}
}
