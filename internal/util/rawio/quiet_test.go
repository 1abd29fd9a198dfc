package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func quietPair(t *testing.T) (*Quiet, net.Conn) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	var conns [2]net.Conn
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "socket")
		conns[i], err = net.FileConn(file)
		must(t, errors.Join(err, file.Close()))
	}
	q, err := Quieten(conns[0].(*net.UnixConn))
	must(t, err)
	t.Cleanup(func() { _, _ = q.Close(), conns[1].Close() })
	return q, conns[1]
}

// ready reports whether an epoll descriptor would wake the poller.
func ready(t *testing.T, epoll Stream) (is bool) {
	must(t, epoll.Raw.Control(func(fd uintptr) {
		n, _ := unix.EpollWait(int(fd), make([]unix.EpollEvent, 1), 0)
		is = n > 0
	}))
	return is
}

func TestAQuietSocketWaitsForRoomAndInputAndHearsOfNothingElse(t *testing.T) {
	q, peer := quietPair(t)
	go func() { _, _ = io.Copy(peer, peer) }()
	for range 3 {
		sent, got, wrote := make([]byte, 4<<20), make([]byte, 4<<20), make(chan error)
		_, _ = rand.Read(sent)
		go func() {
			_, err := q.Write(sent)
			wrote <- err
		}()
		_, err := io.ReadFull(q, got)
		if must(t, errors.Join(err, <-wrote)); !bytes.Equal(got, sent) {
			t.Fatal("other bytes came back")
		}
		if ready(t, q.reads) || ready(t, q.writes) {
			t.Fatal("the poller hears of room that nobody waits for")
		}
	}
}

func TestClosingEitherEndEndsAQuietSocketsWaits(t *testing.T) {
	for _, own := range []bool{true, false} {
		q, peer := quietPair(t)
		ended := make(chan error)
		for _, call := range []func([]byte) (int, error){q.Read, q.Write} {
			go func() {
				_, err := call(make([]byte, 4<<20))
				ended <- err
			}()
		}
		select {
		case err := <-ended:
			t.Fatalf("a call did not wait: %v", err)
		case <-time.After(20 * time.Millisecond):
		}
		if own {
			must(t, q.Close())
			_, err := io.Copy(io.Discard, peer) // to the end of the stream
			must(t, err)
		} else {
			must(t, peer.Close())
		}
		if first, second := <-ended, <-ended; first == nil || second == nil {
			t.Errorf("closed by itself %v: a call succeeded", own)
		}
	}
}
