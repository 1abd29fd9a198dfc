package readout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/util/pace"
)

// boardLogName is the file in a readout's folder that holds its board program's output.
const boardLogName = "boards.log"

// A board program that keeps ending is restarted after ever longer pauses.
const (
	programCheck     = 100 * time.Millisecond
	programLastPause = 5 * time.Second
)

// boardProgram is the site's command, or else this program's synthetic detector.
func boardProgram(env node.Env) ([]string, error) {
	if !env.Site.Synthetic() {
		return env.Site.BoardProgram, nil
	}
	self, err := os.Executable()
	return []string{self, "detector", "--owned", "--index", strconv.Itoa(env.Node.Index), "--site", env.Site.Path, "--dir", env.Site.Dir}, err
}

// keepBoardProgram starts the command whenever it is not running, until ctx ends, and leaves it running.
func keepBoardProgram(ctx context.Context, env node.Env, command []string) {
	for pause := programCheck; len(command) > 0 && ctx.Err() == nil; pace.Sleep(ctx, pause) {
		began := time.Now()
		err := runBoardProgram(ctx, env, command)
		if errors.Is(err, unix.EWOULDBLOCK) || time.Since(began) > programLastPause {
			pause = programCheck / 2
		}
		if pause = min(2*pause, programLastPause); err != nil && !errors.Is(err, unix.EWOULDBLOCK) && ctx.Err() == nil {
			env.Log.Error("the board program has failed", "program", command[0], "error", err, "output", filepath.Join(env.Dir, boardLogName))
		}
	}
}

// runBoardProgram waits for the program, or for ctx. The program inherits a lock on the
// readout's folder, which tells a later readout that it still runs: that is EWOULDBLOCK.
func runBoardProgram(ctx context.Context, env node.Env, command []string) error {
	folder, err := os.Open(env.Dir)
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }() // only read
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.ExtraFiles, cmd.SysProcAttr = env.Dir, []*os.File{folder}, &syscall.SysProcAttr{Setsid: true}
	cmd.Env = append(cmd.Environ(),
		fmt.Sprint("KESTREL_READOUT=", env.Node.Index), fmt.Sprint("KESTREL_FIRST_BOARD=", env.Node.FirstBoard),
		fmt.Sprint("KESTREL_BOARDS=", env.Node.Boards), fmt.Sprint("KESTREL_RING_BYTES=", env.Site.MemoryBytes(env.Node)))
	// A full disk costs the log, not the beam.
	if log, err := os.OpenFile(filepath.Join(env.Dir, boardLogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640); err == nil {
		defer func() { _ = log.Close() }() // the program has its own descriptor
		cmd.Stdout, cmd.Stderr = log, log
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-ctx.Done():
		return nil
	case err := <-ended:
		return err
	}
}
