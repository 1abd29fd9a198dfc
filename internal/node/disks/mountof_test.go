package disks

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
)

// The stores of a machine start together, and one of them makes the folder of notes while the others look at it.
func TestAPathKeepsItsMountWhileItsFolderIsBeingMade(t *testing.T) {
	dir := t.TempDir()
	want := mountOf(dir)
	for i := range 3000 {
		folder := filepath.Join(dir, strconv.Itoa(i))
		var making sync.WaitGroup
		making.Go(func() {
			if err := os.Mkdir(folder, 0o750); err != nil {
				t.Error(err)
			}
		})
		same := true
		for range 10 {
			same = same && mountOf(filepath.Join(folder, "note")) == want
		}
		if making.Wait(); !same {
			t.Fatalf("a note in %s seemed to lie on another mount", folder)
		}
	}
}
