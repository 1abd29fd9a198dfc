package readout

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
)

// To try every number would take hours, and gigabytes of memory.
func TestASweepOverAHugeGapInNumbersDeletesOnlyEndedFills(t *testing.T) {
	const ended = 1_000_000_000
	in := &intake{Env: node.Env{Dir: t.TempDir()}}
	in.taking.Store(&[]taking{{Fill: model.Fill{Number: 5}}})
	stays := map[ids.Fill]bool{1: false, 5: true, ended: false, ended + 1: true}
	for fill := range stays {
		if err := os.Mkdir(in.fillDir(fill), 0o750); err != nil {
			t.Fatal(err)
		}
	}
	in.sweep(ended)
	in.cleaning.Wait()
	for fill, want := range stays {
		if _, err := os.Stat(in.fillDir(fill)); (err == nil) != want {
			t.Errorf("the folder of fill %d: %v", fill, err)
		}
	}
}
