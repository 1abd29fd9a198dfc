// Package goworker is the side of package boundary's protocol that runs a Go program's registered algorithms. It is to Go
// what include/kestrel.h is to C.
package goworker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/util/profiler"
)

// Main returns at once, unless Kestrel has started this process to run algorithms.
func Main() {
	mode, started := os.LookupEnv(boundary.Variable)
	if !started {
		return
	}
	// A helper that an algorithm starts must neither hold Kestrel's files nor take itself for a worker.
	_ = os.Unsetenv(boundary.Variable)
	syscall.CloseOnExec(boundary.SocketFD)
	if mode == boundary.Profiled {
		syscall.CloseOnExec(boundary.ProfilerFD)
		go profiler.Obey(os.NewFile(boundary.ProfilerFD, "profiler"))
	}
	// These signals are sent to the whole process group. A worker that exited before its node did would cast suspicion on
	// an innocent event.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	if err := new(worker).serve(); !errors.Is(err, io.EOF) && !errors.Is(err, unix.EPIPE) {
		fmt.Fprintln(os.Stderr, "a judging process failed:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// serve obeys commands until the worker is attached, and then does rounds.
func (w *worker) serve() error {
	for answer := []byte(boundary.Hello); ; {
		if _, err := unix.Write(boundary.SocketFD, answer[:min(len(answer), boundary.MaxMessageBytes)]); err != nil {
			return err
		} else if w.exchange != nil {
			return w.doRounds()
		}
		command, number, files, err := receive()
		if err != nil {
			return err
		}
		var isCopy bool
		if command == boundary.Fork {
			isCopy, err = fork(files[0])
		} else {
			err = w.obey(command, number, files)
		}
		switch answer = []byte{boundary.Done}; {
		case isCopy && err != nil:
			return err
		case isCopy:
			answer = []byte(boundary.Hello)
		case err != nil:
			answer = fmt.Append([]byte{boundary.Refused}, err)
		}
	}
}

func receive() (command boundary.Command, number int, files []int, err error) {
	const mostFiles = 4
	message, control := make([]byte, 5), make([]byte, unix.CmsgSpace(4*mostFiles))
	var length, controlLength int
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		length, controlLength, _, _, err = unix.Recvmsg(boundary.SocketFD, message, control, unix.MSG_CMSG_CLOEXEC)
	}
	if err != nil || length != len(message) {
		return 0, 0, nil, errors.Join(err, io.EOF)
	}
	parts, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err == nil && len(parts) > 0 {
		files, err = unix.ParseUnixRights(&parts[0])
	}
	return boundary.Command(message[0]), int(binary.NativeEndian.Uint32(message[1:])), files, err
}

func (w *worker) obey(command boundary.Command, number int, files []int) error {
	switch command {
	case boundary.Describe:
		return describe(number, os.NewFile(uintptr(files[0]), "algorithms"), os.NewFile(uintptr(files[1]), "examples"))
	case boundary.SetUp:
		return w.setUp(number, os.NewFile(uintptr(files[0]), "instance"))
	case boundary.Attach:
		return w.attach(files[0], files[1], files[2], files[3])
	default:
		return fmt.Errorf("a Go program cannot obey command %q", command)
	}
}

func (w *worker) setUp(boards int, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// The mapping lasts as long as the process, and all the node's workers share the memory of its payloads.
	records, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	instance, err := NewInstance(boundary.ParseRecords(records, boards))
	if err != nil {
		return err
	}
	w.boards, w.instances = boards, append(w.instances, instance)
	return instance.SetUp()
}
