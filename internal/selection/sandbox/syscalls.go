package sandbox

import (
	"slices"
	"strings"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// allowedCalls are the system calls that computing needs. Every other call fails, so a call that a later kernel adds
// opens no hole. Some of the names exist only on x86-64.
var allowedCalls = slices.Concat(
	// Memory.
	strings.Fields("brk mmap munmap mremap mprotect madvise mincore msync mlock munlock membarrier memfd_create mbind get_mempolicy set_mempolicy"),
	// Files. Landlock decides which ones can be opened.
	strings.Fields("open openat close close_range read readv pread64 preadv write writev pwrite64 lseek ftruncate fadvise64 getdents64 dup dup2 dup3"),
	strings.Fields("stat lstat fstat newfstatat statx fstatfs access faccessat faccessat2 readlink readlinkat getcwd chdir fchdir"),
	// Descriptors arrive on a socket that the program inherits. It can make no socket of its own.
	strings.Fields("recvmsg"),
	// Threads and child processes.
	strings.Fields("clone fork vfork execve exit exit_group wait4 waitid futex set_tid_address set_robust_list rseq arch_prctl prctl sched_yield"),
	// Waiting.
	strings.Fields("pipe pipe2 eventfd2 poll ppoll select pselect6 epoll_create1 epoll_ctl epoll_wait epoll_pwait nanosleep clock_nanosleep restart_syscall"),
	strings.Fields("pause epoll_create epoll_pwait2 futex_waitv timerfd_create timerfd_settime timerfd_gettime"),
	// Signals and timers, which runtimes and profilers use.
	strings.Fields("rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait sigaltstack setitimer timer_create timer_settime timer_delete"),
	// A forked worker narrows its own confinement.
	strings.Fields("landlock_create_ruleset landlock_restrict_self"),
	// Questions that libraries ask when they start.
	strings.Fields("getpid getppid gettid getuid geteuid getgid getegid getcpu getrlimit getrusage times sysinfo uname getrandom"),
	strings.Fields("sched_getaffinity sched_getparam sched_getscheduler sched_get_priority_min sched_get_priority_max getpriority clock_gettime clock_getres gettimeofday time"),
)

// limitSystemCalls installs the filter on all the process's threads.
func limitSystemCalls(access Access) error {
	processor, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(allowedCalls), func(name string) bool {
		_, exists := processor.SyscallNames[name]
		return !exists
	})
	if len(access.Devices) > 0 {
		names = append(names, "ioctl")
	}
	signals, err := signalRules(access.Signals)
	if err != nil {
		return err
	}
	onItselfOnly := slices.Concat(
		signals, ownLimits(), withArgument("sched_setaffinity", 0, 0),
		// F_SETOWN is left out, since it can aim a signal at another process.
		withArgument("fcntl", 1, unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD, unix.F_DUPFD_CLOEXEC),
		// SQLite takes a reader's lock. A writer's lock needs a file that is open for writing.
		withArgument("fcntl", 1, unix.F_GETLK, unix.F_SETLK, unix.F_SETLKW, unix.F_OFD_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW),
		// So does HDF5. An exclusive lock would let one worker hold up another.
		withArgument("flock", 1, unix.LOCK_SH, unix.LOCK_SH|unix.LOCK_NB, unix.LOCK_UN, unix.LOCK_UN|unix.LOCK_NB),
	)
	return seccomp.LoadFilter(seccomp.Filter{
		NoNewPrivs: true, Flag: seccomp.FilterFlagTSync,
		Policy: seccomp.Policy{DefaultAction: seccomp.ActionErrno, Syscalls: []seccomp.SyscallGroup{
			// The C library makes its threads with clone only if clone3 seems not to exist.
			{Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS), Names: []string{"clone3"}},
			{Action: seccomp.ActionAllow, Names: names, NamesWithCondtions: onItselfOnly},
		}},
	})
}

// ownLimits lets a process read its own resource limits, and set those that cannot hold a Mark.
func ownLimits() []seccomp.NameWithConditions {
	rules := withArgument("prlimit64", 2, 0)
	for resource := range unix.RLIMIT_RTTIME + 1 {
		if !slices.Contains(markResources, resource) {
			rules = append(rules, withArgument("prlimit64", 1, uint64(resource))...)
		}
	}
	for i := range rules {
		rules[i].Conditions = append(rules[i].Conditions, seccomp.Condition{Argument: 0, Operation: seccomp.Equal, Value: 0})
	}
	return rules
}

// withArgument matches a call whose argument at the given position has one of the values.
func withArgument(name string, position uint32, values ...uint64) (rules []seccomp.NameWithConditions) {
	for _, value := range values {
		condition := seccomp.Condition{Argument: position, Operation: seccomp.Equal, Value: value}
		rules = append(rules, seccomp.NameWithConditions{Name: name, Conditions: seccomp.ArgumentConditions{condition}})
	}
	return rules
}
