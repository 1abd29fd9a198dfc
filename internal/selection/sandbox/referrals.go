package sandbox

// Another signal can interrupt a call while it waits for this process to take it up, and the call then fails with EINTR. Nothing can
// prevent that, but it can always be noticed: the kernel counts each referral, and tells a thread that waits for one if it has gone.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Referrals decides on the signals that one program and its descendants send.
type Referrals struct {
	socket int
	other  *os.File // the program sends its seccomp listener on it

	received             chan struct{} // closed once the next two are set
	listener, thread     int           // the listener is -1 if none came
	done                 chan struct{}
	turns                atomic.Uint64 // counts the waits for a referral that have been dealt with
	interrupted, closing atomic.Bool
}

// NewReferrals returns the referrals for one Command. The caller must Close them once the program has ended.
func NewReferrals() (*Referrals, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	r := &Referrals{socket: ends[0], other: os.NewFile(uintptr(ends[1]), "referrals"), received: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(r.done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		r.listener, r.thread = r.receiveListener(), unix.Gettid()
		for close(r.received); r.listener >= 0 && r.answerOne(); {
			r.turns.Add(1)
		}
	}()
	return r, nil
}

func (r *Referrals) receiveListener() int {
	for control := make([]byte, unix.CmsgSpace(4)); ; {
		if _, length, _, _, err := unix.Recvmsg(r.socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC); length == len(control) {
			return int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
		} else if !errors.Is(err, unix.EINTR) {
			return -1
		}
	}
}

func (r *Referrals) expectNoListener() { _ = unix.Shutdown(r.socket, unix.SHUT_RD) } // it cannot fail

// Close may be called on nil. Nothing is lost if one of its calls fails.
func (r *Referrals) Close() {
	if r == nil {
		return
	}
	r.expectNoListener()
	if <-r.received; r.listener >= 0 {
		r.Interrupted() // so that the answer is complete afterwards
		r.closing.Store(true)
		// Before Linux 6.11 the wait outlasts the program. A signal restarts it, and it then fails on the other file.
		_ = unix.Dup3(r.socket, r.listener, unix.O_CLOEXEC)
		_ = unix.Tgkill(os.Getpid(), r.thread, unix.SIGURG)
		<-r.done
		_ = unix.Close(r.listener)
	}
	_, _ = unix.Close(r.socket), r.other.Close()
}

// Interrupted reports whether any of the program's calls so far may have failed with EINTR. The program must have begun.
// It may be called on nil, and after Close.
func (r *Referrals) Interrupted() bool {
	if r == nil {
		return false
	}
	for <-r.received; !r.interrupted.Load() && !r.upToDate(); {
		time.Sleep(20 * time.Microsecond)
	}
	return r.interrupted.Load()
}

// upToDate reports whether the thread sleeps in its wait for a referral, which it does only once it has seen all that were made.
func (r *Referrals) upToDate() bool {
	select {
	case <-r.done:
		return true
	default:
	}
	has := func(file string, text []byte) bool {
		state, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/%s", r.thread, file))
		return err != nil || bytes.Contains(state, text) // a process that cannot see its threads must not wait for ever
	}
	turn, waiting := r.turns.Load(), fmt.Appendf(nil, "%d %#x %#x ", unix.SYS_IOCTL, r.listener, unix.SECCOMP_IOCTL_NOTIF_RECV)
	return has("syscall", waiting) && has("stat", []byte(") S ")) && has("syscall", waiting) && r.turns.Load() == turn
}

// referral is the kernel's struct seccomp_notif.
type referral struct {
	id        uint64
	thread    int32
	_         uint32
	call      int32
	_         [12]byte
	arguments [6]uint64
}

// answer is the kernel's struct seccomp_notif_resp.
type answer struct {
	id, _ uint64
	errno int32
	flags uint32
}

// answerOne waits for a referral, and reports whether more can come.
func (r *Referrals) answerOne() (more bool) {
	var next referral
	if err := r.ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&next)); err == unix.ENOENT && !r.programHasEnded() && !r.closing.Load() {
		r.interrupted.Store(true)
		return true
	} else if err != 0 {
		return false
	}
	a := answer{id: next.id, errno: -int32(unix.EPERM)}
	if next.staysInItsWorker() {
		a = answer{id: next.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}
	_ = r.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&a)) // it fails only if the caller has been killed
	return true
}

func (r *Referrals) programHasEnded() bool {
	for state := []unix.PollFd{{Fd: int32(r.listener)}}; ; {
		if _, err := unix.Poll(state, 0); !errors.Is(err, unix.EINTR) {
			return state[0].Revents&unix.POLLHUP != 0
		}
	}
}

func (r *Referrals) ioctl(request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(r.listener), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}

// staysInItsWorker reads only the call's registers, which the caller cannot change while it waits.
func (r *referral) staysInItsWorker() bool {
	process, thread := int32(r.arguments[0]), r.thread
	if haveOneMark(int(process), int(thread)) {
		return true
	} else if r.call == unix.SYS_TKILL {
		process, thread = thread, process
	}
	_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", process, thread))
	return err == nil
}
