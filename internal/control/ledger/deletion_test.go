package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func TestSteadyDeletionsAreAllCountedInOneEntryAnHour(t *testing.T) {
	r := newRig(t, 1)
	for name := range uint64(90) {
		r.deletions.Note("left over", segment.ID{Name: name}, r.members.Stores[0])
		r.flush()
		r.clock = r.clock.Add(time.Minute)
		r.Tick(r.clock)
	}
	r.elect()
	entries := slices.DeleteFunc(slices.Clone(r.History(0)), func(c model.Change) bool { return c.Action != "segments deleted" })
	if len(entries) != 2 || !strings.HasPrefix(entries[0].Detail, "60 left over") || !strings.HasPrefix(entries[1].Detail, "30 left over") {
		t.Errorf("the history has %+v", entries)
	}
}
