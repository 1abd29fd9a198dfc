package feed

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// knock connects a feeder of version 1. The channel gets the fill to which it is welcomed, or 0 if it is refused.
func (p *piped) knock() <-chan ids.Fill {
	near, far := net.Pipe()
	go p.server.serve(p.Context(), far, 0)
	c, welcomed := &feeder{TB: p, conn: near}, make(chan ids.Fill, 1)
	c.send(hello)
	go func() {
		_ = c.receive()
		must(p, near.Close())
		welcomed <- c.welcome.Fill
	}()
	p.runFor(tickPeriod)
	return welcomed
}

func TestAFeederOfVersion1ThatWaitsForARunCountsAsPointedAtTheReadout(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.server.Take(nil, nil)
		<-p.knock()
		if p.runFor(time.Second); !p.server.FedOverTCP() {
			t.Error("control would not hear of the feeder between two of its tries")
		}
		if p.runFor(5 * time.Second); p.server.FedOverTCP() {
			t.Error("a feeder that has gone still counts")
		}
	})
}

func TestARestartedReadoutDoesNotWelcomeAFeederOfVersion1ToAFillThatIsOver(t *testing.T) {
	withPiped(t, func(p *piped) {
		var informed atomic.Bool
		p.server.StopOf = func(ids.Fill, int64) (uint64, bool) { return 0, informed.Load() }
		early := p.knock()
		old, next := p.fill, p.fill
		old.Abandoned, next.Number = true, 4
		buf, err := buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 4, Start: next.Start, Block: next.Block, Depth: time.Second, Metrics: p.metrics})
		must(t, err)
		defer func() { must(t, buf.Close()) }()
		p.server.Take([]model.Fill{old, next}, []*buffer.Buffer{p.Buffer, buf})
		informed.Store(true)
		if first, second := <-early, <-p.knock(); first != 0 || second != 4 {
			t.Errorf("the feeder is welcomed to fill %d, and then to fill %d", first, second)
		}
	})
}
