package hugepage

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

const readWrite = unix.PROT_READ | unix.PROT_WRITE

// asOldKernel makes madvise know none of the advice that came with Linux 5.14 or later.
// The filter spreads to every thread, and stays for the rest of the tests.
func asOldKernel(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const load, jump, numberAt, adviceAt = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_K, 0, 32
	filter := []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_MADVISE, Jf: 3},
		{Code: load, K: adviceAt},
		{Code: jump | unix.BPF_JGE, K: unix.MADV_POPULATE_READ, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Skip("no seccomp:", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Skip("no seccomp:", errno)
	}
}

func TestPopulateTakesEveryPageOnAnOldKernelAndKeepsTheContents(t *testing.T) {
	asOldKernel(t)
	const size = 4 * Bytes
	shared, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	if err = errors.Join(err, unix.Ftruncate(shared, size)); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(shared) }()
	for _, fd := range []int{-1, shared} {
		m, err := Map(fd, size, readWrite)
		if err != nil {
			t.Fatal(err)
		}
		copy(m.Bytes[os.Getpagesize():], "in use")
		m.Populate(0, size)
		resident := make([]byte, size/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&m.Bytes[0])), size, uintptr(unsafe.Pointer(&resident[0])))
		if errno != 0 || bytes.Contains(resident, []byte{0}) || !bytes.HasPrefix(m.Bytes[os.Getpagesize():], []byte("in use")) {
			t.Errorf("descriptor %d: %d pages are missing, %v", fd, bytes.Count(resident, []byte{0}), errno)
		}
		if err := m.Close(); err != nil {
			t.Error(err)
		}
	}
}

// The kernel checks the address before it looks for pages, so this needs none of that size to be set aside.
func TestAFileOfGiganticPagesIsMappedAtTheirEdge(t *testing.T) {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC|unix.MFD_HUGETLB|unix.MFD_HUGE_1GB)
	if err != nil {
		t.Skip("no pages of 1 GiB:", err)
	}
	defer func() { _ = unix.Close(fd) }()
	if err := unix.Ftruncate(fd, 1<<30); err != nil {
		t.Fatal(err)
	}
	m, err := Map(fd, 1<<30, readWrite)
	if err == nil {
		err = m.Close()
	}
	if err != nil && !errors.Is(err, unix.ENOMEM) {
		t.Error(err)
	}
}
