package engine

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADescriptorOfTheEventsCannotWriteThemEvenIfItIsOpenedAgain(t *testing.T) {
	a, err := NewArena(4096)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = a.Close() }()
	again, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", a.file.Fd()), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer closeFiles(again)
	_, writeErr := again.Write([]byte{1})
	if _, mapErr := unix.Mmap(int(again.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); mapErr == nil || writeErr == nil {
		t.Errorf("mapping gave %v, and writing gave %v", mapErr, writeErr)
	}
}
