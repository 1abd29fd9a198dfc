package judge

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/trigger"
)

func init() {
	register := func(name string, run trigger.Func) {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm { return run }})
	}
	register("talkative", func(_ *trigger.Input, out *trigger.Table) {
		fmt.Print(strings.Repeat("a line of debugging output\n", 5000)) // more than a pipe holds
		out.Add(1)
	})
	register("stalling", func(_ *trigger.Input, out *trigger.Table) {
		if marks() > 0 {
			time.Sleep(time.Hour)
		}
		out.Add(1)
	})
}

// stallStderr makes this process's standard error a pipe that nobody reads, until the test ends.
func stallStderr(t *testing.T) {
	from, to, err := os.Pipe()
	saved, dupErr := unix.Dup(unix.Stderr)
	if err = errors.Join(err, dupErr); err == nil {
		err = unix.Dup3(int(to.Fd()), unix.Stderr, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = from.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		_, _ = io.Copy(io.Discard, from) // the lines that have waited
		if err := errors.Join(unix.Dup3(saved, unix.Stderr, 0), unix.Close(saved), to.Close()); err != nil {
			t.Error(err)
		}
		_ = from.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, from) // a write that is still under way
		_ = from.Close()
	})
}

func TestAnAlgorithmThatPrintsIsNotHeldUpByAStalledLog(t *testing.T) {
	newModel(t)
	stallStderr(t)
	m, r := stored(t, "{algorithm: talkative}"), newRig(t, PoolConfig{Workers: 1, Quiet: true})
	if got, err := r.stageOneOf(m); got != parcel.Parked || err != nil || r.deaths() > 0 || !m.FatalAlgorithms().Empty() {
		t.Errorf("got %v and %v after %d deaths, with the fingerprints %v", got, err, r.deaths(), m.Fingerprints)
	}
}

func TestACheckThatHangsIsTriedAgain(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: stalling}")
	confirmed.Clear()
	write("stall")
	if err := Check(t.Context(), m); !errors.Is(err, errUnfinished) {
		t.Errorf("during the stall the check gave %v", err)
	}
	write("")
	if err := Check(t.Context(), m); err != nil {
		t.Errorf("after the stall the check gave %v", err)
	}
}
