package changes

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func (r *rig) foundAfter(seconds int) string {
	for range seconds {
		r.second()
	}
	return r.found()
}

func TestOpenBugAFaultAmongABoardsFirstEntriesBecomesUsual(t *testing.T) {
	skipIfShort(t)
	r, factor := withBroadBoard(t, 0.05)
	r.stays("", 20)
	*factor = 0.5
	openbug.Expect(t, r.foundAfter(1100) == "", "a fault that begins before a board has given about 80 entries can become usual")
}
