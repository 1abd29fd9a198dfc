package readout

import (
	"testing"
	"time"
)

// backedUp is a connection with so many bytes still in the network.
type backedUp struct{ bytes int }

func (b *backedUp) Undelivered() int { return b.bytes }

func TestAReadoutsPortIsShortOnlyWhilePiecesLinger(t *testing.T) {
	var w portWatch
	now, conns := time.Unix(0, 0), make([]backedUp, 10)
	send := func(length time.Duration, undelivered int) (short bool) {
		for i := range int(length / time.Millisecond) {
			conn := &conns[i%len(conns)]
			now, conn.bytes = now.Add(time.Millisecond), undelivered
			short = w.sending(now, conn)
		}
		return short
	}
	if send(time.Second, 8948) {
		t.Error("a delayed acknowledgement was taken for a short port")
	}
	if !send(50*time.Millisecond, 100_000) {
		t.Error("pieces linger, and the port is not short")
	}
	if !send(shortPortHold/2, 0) || send(shortPortHold, 0) {
		t.Error("a port that packing has relieved must count as short for a while, and no longer")
	}
}
