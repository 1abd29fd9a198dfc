package destination

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

func TestAFolderHasOneWriterWhereFlockHoldsOnOneMachineOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := Folder(t.TempDir()), t.Context()
		first, err := f.Lock(ctx)
		must(t, err)
		defer first.Unlock()
		must(t, unix.Flock(int(first.(*folderWriter).lock.Fd()), unix.LOCK_UN)) // as another machine sees it
		if _, err := f.Lock(ctx); !errors.Is(err, ErrBusy) {
			t.Fatalf("beside a writer that lives, a second gets %v", err)
		}
		must(t, first.Held(ctx))

		first.(*folderWriter).stop() // as if it were paused
		second, err := f.Lock(ctx)
		must(t, err)
		defer second.Unlock()
		if err := first.Held(ctx); !errors.Is(err, ErrBusy) {
			t.Errorf("a writer that did not answer gets %v", err)
		}
		must(t, os.WriteFile(f.path(lockName), []byte(`{"token":"of an earlier program"}`), 0o600))
		if err := second.Held(ctx); !errors.Is(err, ErrBusy) {
			t.Errorf("a writer whose name was overwritten gets %v", err)
		}
	})
}

func TestAHiddenProcessIsNotTakenForDead(t *testing.T) {
	hidingAll, child := t.TempDir(), exec.CommandContext(t.Context(), "true")
	must(t, child.Run())
	if got := thisProcess().fateIn(hidingAll); got != unknown {
		t.Errorf("a hidden process has the fate %d", got)
	}
	if got := (holder{Process: child.Process.Pid}).fateIn(hidingAll); got != ended {
		t.Errorf("a process that has ended has the fate %d", got)
	}
}
