package sandbox

// A process that is killed cannot end what its workers have started. So a second process, the sweeper, waits for its death.

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
)

// sweeperVariable carries a Mark from KillAllAtExit to Main.
const sweeperVariable = "KESTREL_SWEEPER"

var sweeper struct {
	sync.Mutex
	running bool
}

// KillAllAtExit has every process with one of this process's marks killed when this process ends, however it ends.
func (m Mark) KillAllAtExit() error {
	sweeper.Lock()
	defer sweeper.Unlock()
	if sweeper.running {
		return nil
	}
	cmd := exec.CommandContext(context.Background(), "/proc/self/exe")
	cmd.Args, cmd.Dir = []string{os.Args[0], "(sweeper)"}, "/"
	cmd.Env = []string{fmt.Sprint(sweeperVariable, "=", m.resource, m.value), "GOMAXPROCS=1"}
	_, err := cmd.StdinPipe() // cmd holds the pipe open
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return fmt.Errorf("start the process that ends a release's processes: %w", err)
	}
	sweeper.running = true
	go func() {
		_ = cmd.Wait() // somebody has killed it, and the next worker brings another
		sweeper.Lock()
		defer sweeper.Unlock()
		sweeper.running = false
	}()
	return nil
}

// sweep returns at once, unless KillAllAtExit started this process.
func sweep() {
	m := Mark{ignored: serialBits}
	if _, err := fmt.Sscan(os.Getenv(sweeperVariable), &m.resource, &m.value); err != nil {
		return
	}
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT) // they are sent to the whole process group
	_, _ = io.Copy(io.Discard, os.Stdin)                                            // it ends when the kernel closes the other end
	m.KillAll()
	syscall.Exit(0)
}
