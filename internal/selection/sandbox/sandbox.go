// Package sandbox starts a program that can read only its own folders, and can reach no network or other process.
//
// Physics code runs in it for two reasons. The code must not see a node's credentials. And a decision must depend only
// on files whose hash is recorded with it, which is certain only if the code cannot open any other file.
//
// Go cannot run code between fork and exec. So [Command] starts the running program again, and that program's call of
// [Main] confines its own process and then replaces itself with the wanted program. Landlock limits the files, and a
// seccomp filter limits the system calls. Neither needs root. Both are inherited by the program's children, and cannot
// be undone. Descriptors 0 to 3 stay usable, and any others that Kestrel has inherited are closed.
package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/landlock-lsm/go-landlock/landlock"
	landlockcall "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// accessVariable carries the Access from Command to Main.
const accessVariable = "KESTREL_SANDBOX"

// keptDescriptors counts the standard streams, and one file that the caller may pass.
const keptDescriptors = 4

// landlockVersion is the first version of Landlock that stops a process from truncating a file that it may only read.
const landlockVersion = 3

// ErrUnsupported means that this machine's kernel cannot confine a program.
var ErrUnsupported = errors.New("confining physics code needs Linux 6.2 or later, with Landlock enabled")

// Access is all that a confined program may open, besides /dev/null.
type Access struct {
	// Folders may be read, and the programs in them may be run.
	Folders []string
	// Devices, such as an accelerator's, may be read, written and controlled.
	Devices []string
	// Environment has all the program's environment variables, each as NAME=value.
	Environment []string
	// MayRunUnconfined lets the program run with no confinement on a kernel that cannot confine it.
	MayRunUnconfined bool
	Signals
}

// Command is like exec.CommandContext, for a program that is confined to the given access. The caller must not
// replace the command's Env. It may set the first of its ExtraFiles, and must leave the others as they are.
func Command(ctx context.Context, access Access, program string, arguments ...string) (*exec.Cmd, error) {
	if !supported() && !access.MayRunUnconfined {
		return nil, ErrUnsupported
	}
	text, err := json.Marshal(access)
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", append([]string{program}, arguments...)...)
	// Go preempts by signals. One of the launcher's that exec cut short would count as the program's being interrupted.
	cmd.Env, cmd.ExtraFiles = []string{accessVariable + "=" + string(text), "GODEBUG=asyncpreemptoff=1"}, []*os.File{nil}
	if access.Referrals != nil && !supported() {
		access.Referrals.expectNoListener()
	} else if access.Referrals != nil {
		cmd.ExtraFiles = append(cmd.ExtraFiles, access.Referrals.other)
	}
	return cmd, nil
}

func supported() bool {
	version, err := landlockcall.LandlockGetABIVersion()
	return err == nil && version >= landlockVersion
}

// CanScope reports whether the kernel can confine signals by itself, as Linux 6.12 and later can. It is a variable so
// that a test can stand in for an older kernel.
var CanScope = func() bool {
	const scopesVersion = 6
	version, err := landlockcall.LandlockGetABIVersion()
	return err == nil && version >= scopesVersion
}

// Main must be called first in main, and in TestMain, by any program that uses Command. It returns at once, unless
// this package started this process.
func Main() {
	sweep()
	text, started := os.LookupEnv(accessVariable)
	if !started {
		return
	}
	err := confineAndRun(text, os.Args[1:])
	fmt.Fprintf(os.Stderr, "cannot start %v in a sandbox: %v\n", os.Args[1:], err)
	const cannotExecute = 126 // as a shell reports it
	os.Exit(cannotExecute)
}

// confineAndRun returns only if it fails.
func confineAndRun(accessText string, command []string) error {
	var access Access
	if err := json.Unmarshal([]byte(accessText), &access); err != nil {
		return err
	}
	// Linux keeps filters and the parent-death signal for each thread, and only this thread survives exec.
	runtime.LockOSThread()
	if err := errors.Join(resetLimits(), takeMark()); err != nil {
		return err
	}
	if supported() || !access.MayRunUnconfined {
		err := landlock.V3.RestrictPaths(landlock.RODirs(access.Folders...), landlock.RWFiles(append(access.Devices, os.DevNull)...))
		if access.Scoped {
			err = errors.Join(err, landlock.Config{Scoped: landlockcall.ScopeSignal}.RestrictScoped())
		}
		if err = errors.Join(err, unix.CloseRange(keptDescriptors, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC), limitSystemCalls(access)); err != nil {
			return err
		}
	}
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	lastOfEachName := (&exec.Cmd{Env: append([]string{}, access.Environment...)}).Environ()
	return syscall.Exec(command[0], command, lastOfEachName)
}
