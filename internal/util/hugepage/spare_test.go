package hugepage

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheThreadThatWorksInSpareTimeGivesWay(t *testing.T) {
	niceOf := func(thread int) int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
		if err != nil {
			t.Error(err)
		}
		return 20 - priority
	}
	usual := niceOf(0)
	for range 20 {
		var during int
		if inSpareTime(func() { during = niceOf(0) }); during != max(usual, spareNice) {
			t.Fatalf("the work had a niceness of %d", during)
		}
		if own, main := niceOf(0), niceOf(os.Getpid()); own != usual || main != usual {
			t.Fatalf("the caller now has a niceness of %d, and the main thread of %d", own, main)
		}
	}
}
