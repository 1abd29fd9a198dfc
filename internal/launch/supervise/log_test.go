package supervise

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALogIsBoundedAndKeepsItsLastLines(t *testing.T) {
	_, log := start(t, "yes a line of the log | head -c 60000000; echo last words; sleep 60")
	eventually(t, "the last line", logged(log, "last words\n", 1))
	eventually(t, "logs within their bound", func() bool {
		var total int64
		entries, _ := os.ReadDir(filepath.Dir(log))
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return total <= 2*logMiB<<20
	})
}
