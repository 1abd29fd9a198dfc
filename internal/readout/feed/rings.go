package feed

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/board"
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

// sharedRing is a feeder's ring. It has one reader however often the feeder connects.
type sharedRing struct {
	*ring.Reader
	sessions int // guarded by the server's lock

	handOver sync.Mutex
	owner    *session
}

// takeOver makes f the only session that reads the ring, unless a newer one does. A packet
// can be read only once, so the last owner finishes with its own before f joins any run.
func (r *sharedRing) takeOver(f *session) error {
	replaced := board.Refuse(board.CodeReplaced, "a newer connection has this ring now")
	r.handOver.Lock()
	defer r.handOver.Unlock()
	old := r.owner
	if old == nil {
		r.owner = f
		return nil
	}
	if old.serial > f.serial {
		return replaced
	}
	old.mu.Lock()
	defer old.mu.Unlock()
	old.cancel(replaced)
	r.owner = f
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
	r := s.rings[id]
	if r == nil {
		memory, err := ring.Open(file)
		if err != nil {
			return nil, board.Refuse(board.CodeMalformed, "%v", err)
		}
		r = &sharedRing{Reader: ring.NewReader(memory, &s.frozen)}
		s.rings[id] = r
	}
	r.sessions++
	return r, nil
}

// detach gives a ring back. With no feeder it is kept only while events in it are held.
func (s *Server) detach(r *sharedRing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.sessions--
}

// fullestRing is the highest share of a feeder's ring that is in use.
func (s *Server) fullestRing() (fill float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.rings {
		fill = max(fill, r.Fill())
	}
	return fill
}

// sweepRings unmaps the rings that have neither a feeder nor events.
func (s *Server) sweepRings() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, r := range s.rings {
		if r.sessions == 0 && r.CloseIfIdle() {
			delete(s.rings, id)
		}
	}
}
