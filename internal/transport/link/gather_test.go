package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestAnOfferOfManySmallPartsSendsJustTheBytesThatItCounts(t *testing.T) {
	all := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(all)
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{10_000, gatherBytes, gatherBytes + 1, len(all)} { // the last is more than a socket holds
		var parts [][]byte
		for rest := all[:size]; len(rest) > 0; {
			n := min(random.IntN(64), len(rest))
			if len(parts) == 5000 {
				n = 3 * gatherBytes
			}
			parts, rest = append(parts, rest[:n]), rest[n:]
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		peer, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		written, failure := NewSocket(conn.(*net.TCPConn)).Offer(parts)
		_ = conn.Close()
		got, err := io.ReadAll(peer)
		_, _ = peer.Close(), listener.Close()
		if failure != nil || err != nil || written < 10_000 || written == len(all) || !bytes.Equal(got, all[:min(written, size)]) || written > size {
			t.Errorf("of %d bytes, %d were written and %d came: %v, %v", size, written, len(got), failure, err)
		}
	}
}
