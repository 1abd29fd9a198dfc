package ledger

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestLargeMenusDoNotMakeALargeFrameOfTheSnapshot(t *testing.T) {
	r := newRig(t, 1)
	const menus, menuBytes = 12, 1 << 20
	for i := range menus {
		r.PutMenu("op", model.Menu{Version: fmt.Sprint("large", i), Text: make([]byte, menuBytes)}, r.clock)
		r.pass(100 * time.Millisecond)
	}
	var total, largest int
	for next, more := r.mirrors.snapshot(), true; more; {
		frame := 0
		more = next(func(_ string, value []byte) { frame += len(value) })
		total, largest = total+frame, max(largest, frame)
	}
	if total < menus*menuBytes || largest > 6<<20 {
		t.Errorf("the snapshot has %d bytes, and its largest frame %d", total, largest)
	}
}
