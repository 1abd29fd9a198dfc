package destination

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Opening a pipe that nobody writes hangs as a mount does.
func TestALookAtAHungFolderEndsWithItsContext(t *testing.T) {
	folder := Folder(t.TempDir())
	if err := unix.Mkfifo(folder.path("file"), 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if writer, err := os.OpenFile(folder.path("file"), os.O_RDWR, 0); err == nil {
			_ = writer.Close() // it has only let the look go on
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := folder.ReadBack(ctx, "file", io.Discard); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the look ends with %v", err)
	}
}
