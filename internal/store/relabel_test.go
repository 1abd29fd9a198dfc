package store

import (
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/node/disks"
)

func TestADiskWhoseLabelCannotBeWrittenRunsUnderItsNewNumber(t *testing.T) {
	var memory placeMemory
	unwritable, label := filepath.Join(t.TempDir(), "none"), disks.Label{ID: "0123456789abcdef", Store: 1}
	if err := memory.relabel(unwritable, label, 3, false); err != nil || memory.numberOf(label) != 3 {
		t.Errorf("it runs as store-%d, after %v", memory.numberOf(label), err)
	}
	if number := memory.numberOf(disks.Label{ID: "another", Store: 2}); number != 2 {
		t.Errorf("another disk in its place runs as store-%d", number)
	}
	if memory.relabel(unwritable, label, 4, true) == nil {
		t.Error("a clone may go on under its original's ID")
	}
}
