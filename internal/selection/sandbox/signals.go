package sandbox

// A worker may signal itself and the processes that it has started. A seccomp filter cannot say that by itself, since it does
// not know its caller, and a fork inherits it. Landlock's scopes can. Without those, the kernel refers each attempt to the
// process that called Command. That is second best, since another signal can interrupt the wait.

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// Signals says how a program's signals are confined. With no field set, they reach only its first process.
type Signals struct {
	// Scoped has the kernel alone confine them, which needs [CanScope]. They then reach all of the program's processes,
	// except that a process can enter a narrower scope for itself and its descendants.
	Scoped bool
	// Referrals, unless it is nil, approves each of them instead.
	Referrals *Referrals `json:",omitempty"`
	// Unforked means that the first process is the only worker, so that signals to it need no approval.
	Unforked bool
}

// signalRules returns the main filter's rules for the calls that send signals.
func signalRules(s Signals) (rules []seccomp.NameWithConditions, err error) {
	// A target of 0 or less would be a whole group of processes.
	target := seccomp.ArgumentConditions{{Operation: seccomp.NotEqual, Value: 0}, {Operation: seccomp.BitsNotSet, Value: 1 << 31}}
	if s.Referrals != nil {
		err = referSignals(s.Unforked)
	}
	if errors.Is(err, unix.EBUSY) || s.Referrals == nil && !s.Scoped { // for the first, see CoversForks
		target = seccomp.ArgumentConditions{{Operation: seccomp.Equal, Value: uint64(os.Getpid())}}
	} else if err != nil {
		return nil, err
	}
	for _, name := range []string{"kill", "tgkill", "tkill"} {
		rules = append(rules, seccomp.NameWithConditions{Name: name, Conditions: target})
	}
	return rules, nil
}

// referSignals installs the filter that refers signals, on the caller's thread.
func referSignals(unforked bool) error {
	jump := func(value uint32, ifEqual, otherwise uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jt: ifEqual, Jf: otherwise}
	}
	const load, firstArgument = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, 16
	var free uint32 // the target that needs no approval; the main filter refuses 0
	if unforked {
		free = uint32(os.Getpid())
	}
	filter := []unix.SockFilter{ // the main filter refuses the calls of other architectures
		{Code: load},
		jump(unix.SYS_KILL, 2, 0), jump(unix.SYS_TGKILL, 1, 0), jump(unix.SYS_TKILL, 0, 2),
		{Code: load, K: firstArgument},
		jump(free, 0, 1),
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // the collector sends signals, and nobody answers for those until the listener has been sent
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV // a call that is taken up cannot be interrupted
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errors.Join(errno, unix.Shutdown(keptDescriptors, unix.SHUT_WR)) // no listener will come
	}
	return unix.Sendmsg(keptDescriptors, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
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
