package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func socketPair(t *testing.T) (near, far *Socket) {
	t.Helper()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	a, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	b, err := l.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return NewSocket(a), NewSocket(b)
}

// The largest size is more than a socket holds, so that the send stops part way.
// The sizes after it would show what it had left in a pipe.
func TestWhatIsSentAndWhatIsLeftMakeUpTheWhole(t *testing.T) {
	lend := func(s *Socket, parts [][]byte) int { return s.Lend(parts) }
	ways := map[string]func(*Socket, [][]byte) int{
		"lent": lend,
		"lending refused": func(s *Socket, parts [][]byte) int {
			lendingRefused.Store(true)
			defer lendingRefused.Store(false)
			return lend(s, parts)
		},
	}
	for name, send := range ways {
		for _, size := range []int{48 << 20, 100, 5000, pipeBytes + 12345} {
			near, far := socketPair(t)
			want := make([]byte, size)
			_, _ = rand.Read(want)
			written := send(near, [][]byte{want[:9], want[9:30], nil, want[30 : size/2], want[size/2:]})
			if written == 0 || written == 48<<20 {
				t.Fatalf("%s: an empty socket took %d of %d bytes", name, written, size)
			}
			go func() {
				_, _ = near.Write(want[written:])
				_ = near.Close()
			}()
			if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: %d of %d bytes came, or not the same ones: %v", name, len(got), size, err)
			}
		}
	}
}

func TestSocketKeepsDeadlinesAndReportsABrokenConnection(t *testing.T) {
	near, far := socketPair(t)
	_ = near.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
	_ = far.Close()
	if _, err := near.Write(make([]byte, 48<<20)); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
	if written := near.Lend([][]byte{{1}, {2}}); written != 0 {
		t.Errorf("a broken connection took %d bytes", written)
	}
}
