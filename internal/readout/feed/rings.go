package feed

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// ListenForRings opens the socket in a readout's folder. Whoever may write to it may feed the readout.
func ListenForRings(dir string) (net.Listener, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }() // only read
	// A socket's path is short, and the folder's may not be.
	path := fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), board.SocketName)
	_ = os.Remove(path) // what is left of a killed process; if that fails, so does Listen
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, fmt.Errorf("socket for rings in %s: %w", dir, err)
	}
	l.SetUnlinkOnClose(false) // a successor may have the name by then
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

type fileID struct{ device, inode uint64 }

// sharedRing is a feeder's ring. All connections that bring the same ring share one reader.
type sharedRing struct {
	*merge.Window
	id       fileID
	sessions int // guarded by the server's lock

	handOver sync.Mutex
	owner    atomic.Pointer[session]
}

// takeOver makes f the only session that reads the ring, unless a newer session has it. A packet can be read only once,
// so the previous owner finishes its current packet before f joins any run.
func (r *sharedRing) takeOver(f *session) error {
	replaced := board.Refuse(board.CodeReplaced, "a newer connection has this ring now")
	r.handOver.Lock()
	defer r.handOver.Unlock()
	old := r.owner.Load()
	if old == nil {
		r.owner.Store(f)
		return nil
	}
	if old.serial > f.serial {
		return replaced
	}
	old.mu.Lock()
	defer old.mu.Unlock()
	old.cancel(replaced)
	r.owner.Store(f)
	return nil
}

// readStart reads the start of a hello, and the file that comes with it, if any.
func readStart(conn net.Conn) (start []byte, file *os.File, err error) {
	start, n := make([]byte, helloBytes), 0
	if local, ok := conn.(*net.UnixConn); ok {
		control, controlBytes := make([]byte, unix.CmsgSpace(4)), 0
		if n, controlBytes, _, _, err = local.ReadMsgUnix(start, control); err != nil {
			return nil, nil, err
		}
		messages, _ := unix.ParseSocketControlMessage(control[:controlBytes]) // the kernel wrote them
		for i := range messages {
			fds, _ := unix.ParseUnixRights(&messages[i])
			for _, fd := range fds { // a second one fits in the padding, and is closed by its finalizer
				file = os.NewFile(uintptr(fd), "ring")
			}
		}
		if file == nil {
			return nil, nil, board.Refuse(board.CodeMalformed, "a hello on this socket must bring its ring's descriptor")
		}
	}
	_, err = io.ReadFull(conn, start[n:])
	return start, file, err
}

// attach returns the reader of a ring, to be given back by detach.
func (s *Server) attach(file *os.File) (*sharedRing, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	id := fileID{stat.Dev, stat.Ino}
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.IndexFunc(s.rings, func(r *sharedRing) bool { return r.id == id && r.Ring().Current() })
	if at < 0 {
		memory, err := ring.Open(file)
		if err != nil {
			return nil, board.Refuse(board.CodeMalformed, "%v", err)
		}
		at, s.rings = len(s.rings), append(s.rings, &sharedRing{id: id, Window: s.feed.NewWindow(memory)})
	}
	r := s.rings[at]
	r.sessions++
	return r, nil
}

// detach gives a ring back. A ring with no feeder stays mapped only while a buffer holds events in it.
func (s *Server) detach(r *sharedRing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.sessions--
}

// sweepRings refuses the feeders whose rings have shrunk, and unmaps the rings that have neither a feeder nor events.
func (s *Server) sweepRings() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rings = slices.DeleteFunc(s.rings, func(r *sharedRing) bool {
		if owner := r.owner.Load(); r.Ring().Shrunk() && owner != nil {
			owner.cancel(ring.ErrShrunk)
		}
		return r.sessions == 0 && r.CloseIfIdle()
	})
}
