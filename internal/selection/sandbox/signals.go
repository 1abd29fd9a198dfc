package sandbox

// A worker may signal itself and the processes that it has started. A seccomp filter cannot say that by itself, since it does
// not know its caller, and a fork inherits it. Landlock's scopes can. Without those, the kernel refers each attempt to the
// process that called Command. That is second best, since another signal can interrupt the wait for the answer.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// signalRules returns the main filter's rules for the calls that send signals.
func signalRules(scoped bool) (rules []seccomp.NameWithConditions, err error) {
	// A target of 0 or less would be a whole group of processes.
	target := seccomp.ArgumentConditions{{Operation: seccomp.NotEqual, Value: 0}, {Operation: seccomp.BitsNotSet, Value: 1 << 31}}
	if !scoped {
		if err := referSignals(); errors.Is(err, unix.EBUSY) { // see CoversForks
			target = seccomp.ArgumentConditions{{Operation: seccomp.Equal, Value: uint64(os.Getpid())}}
		} else if err != nil {
			return nil, err
		}
	}
	for _, name := range []string{"kill", "tgkill", "tkill"} {
		rules = append(rules, seccomp.NameWithConditions{Name: name, Conditions: target})
	}
	return rules, nil
}

// referrals returns the socket on which each new sandbox sends its seccomp listener to this process.
var referrals = sync.OnceValues(func() (*os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	go func() {
		for control := make([]byte, unix.CmsgSpace(4)); ; {
			if _, length, _, _, err := unix.Recvmsg(ends[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC); err == nil && length == len(control) {
				go answerSignals(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
			}
		}
	}()
	return os.NewFile(uintptr(ends[1]), "referrals"), nil
})

// referSignals installs the filter that refers signals, on the caller's thread.
func referSignals() error {
	ifCall := func(number uint32, skip uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: skip}
	}
	filter := []unix.SockFilter{ // the main filter refuses the calls of other architectures
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		ifCall(unix.SYS_KILL, 3), ifCall(unix.SYS_TGKILL, 2), ifCall(unix.SYS_TKILL, 1),
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // the collector sends signals, and nobody answers for those until the listener has been sent
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return unix.Sendmsg(keptDescriptors, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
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

// answerSignals returns once all the processes of a sandbox have ended.
func answerSignals(listener uint32) {
	defer func() { _ = unix.Close(int(listener)) }() // nothing is lost
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err != nil {
			continue
		} else if ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var r referral
		if ready[0].Revents&unix.POLLIN == 0 || !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&r)) {
			continue
		}
		a := answer{id: r.id, errno: -int32(unix.EPERM)}
		if r.staysInItsWorker() {
			a = answer{id: r.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		}
		ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&a))
	}
}

// ioctl fails only if the referred call has been abandoned.
func ioctl(listener uint32, request uintptr, argument unsafe.Pointer) (done bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument)); !errors.Is(errno, unix.EINTR) {
			return errno == 0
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

// CoversForks reports whether the forks of a process whose signals are referred would meet the same rules as it does. They do not
// inside a container that refers system calls itself, since Linux gives a process only one listener.
func CoversForks(pid int) bool { return filtersOf(pid) != filtersOf(os.Getpid())+1 }

func filtersOf(pid int) (count int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // a process that is gone has none
	_, rest, _ := strings.Cut(string(status), "\nSeccomp_filters:")
	_, _ = fmt.Sscan(rest, &count)
	return count
}
