package feed

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/telemetry"
)

// piped is a readout in a synctest bubble, with a buffer of 2 s, 64 KiB of memory and no spill.
// Time passes without it unless it runs, as for a process that is paused.
type piped struct {
	*fed
	sessions atomic.Int32 // that have not ended
}

func withPiped(t *testing.T, test func(p *piped)) { withSpill(t, 0, test) }

func withSpill(t *testing.T, spillBytes int64, test func(p *piped)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fed{TB: t, fill: model.Fill{Number: 3, Period: model.Period{Start: time.Now(), Block: time.Hour, External: true}}, metrics: telemetry.NewSet()}
		var err error
		f.Buffer, err = buffer.Open(buffer.Config{Disk: disktest.New(), Fill: 3, Start: f.fill.Start, Block: f.fill.Block, Depth: 2 * time.Second, SpillBytes: spillBytes, Metrics: f.metrics})
		must(t, err)
		defer func() { must(t, f.Close()) }()
		f.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: f.metrics})
		f.stopAt(0)
		test(&piped{fed: f})
	})
}

// connect returns a feeder that reads past all that it is told.
func (p *piped) connect(messages ...[]byte) *feeder {
	near, far := net.Pipe()
	context.AfterFunc(p.Context(), func() { _ = near.Close() })
	p.sessions.Add(1)
	go func() { p.server.serve(p.Context(), far, 0); p.sessions.Add(-1) }()
	go func() { _, _ = io.Copy(io.Discard, near) }()
	c := &feeder{TB: p, conn: near}
	c.send(messages...)
	synctest.Wait()
	return c
}

func (p *piped) runFor(d time.Duration) {
	synctest.Wait()
	for range d / tickPeriod {
		time.Sleep(tickPeriod)
		p.server.Tick(tickPeriod)
		synctest.Wait()
	}
}

func (p *piped) wantHead(id uint64) {
	p.Helper()
	synctest.Wait()
	if head, _ := p.Head(); head.NextID != id {
		p.Fatalf("the head is %+v, and should be at ID %d", head, id)
	}
}

func TestAPauseOfTheReadoutIsNotHeldAgainstItsFeeder(t *testing.T) {
	withPiped(t, func(p *piped) {
		wrong := mark2(3, 10, 40000)
		all := slices.Concat(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4, 5), wrong, p.packet(2, 4, 4, 5), mark2(3, 20, 4))
		c := p.connect()
		for part := range slices.Chunk(all, 8) {
			time.Sleep(time.Minute)
			c.send(part)
		}
		p.wantHead(4)
		p.want(0, 4, "45,45,45,45", 0)
	})
}

func TestAFeedersLimitsPassWhileTheReadoutRuns(t *testing.T) {
	withPiped(t, func(p *piped) {
		p.connect()
		if p.runFor(helloTimeout); p.sessions.Load() != 1 {
			p.Error("a hello was not waited for")
		}
		if p.runFor(tickPeriod); p.sessions.Load() != 0 {
			p.Error("a hello is still waited for")
		}

		c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), mark2(3, 10, 2))
		p.runFor(merge.DoubtPeriod)
		p.wantHead(0)
		p.runFor(tickPeriod)
		p.wantHead(2)

		c.send(p.packet(2, 4, 4, 5)[:80])
		refusals := p.metrics.Counter("feeder_errors")
		if p.runFor(p.Depth() / 2); refusals.Value() != 0 {
			p.Error("half a packet was not waited for")
		}
		if p.runFor(tickPeriod); refusals.Value() != 1 {
			p.Error("half a packet is still waited for")
		}
		if p.runFor(farewellTimeout + tickPeriod); p.sessions.Load() != 0 {
			p.Error("a feeder that was refused is still connected")
		}
	})
}

// withLateLane has board 4's feeder send two events, of which board 5's has said nothing.
func withLateLane(t *testing.T, test func(p *piped, live, late *feeder)) {
	withPiped(t, func(p *piped) {
		live := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0), p.packet(0, 2, 4), mark2(3, 10, 2))
		test(p, live, p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0)))
	})
}

func TestALateLaneIsWaitedForWhileThatLosesNothing(t *testing.T) {
	withLateLane(t, func(p *piped, _, late *feeder) {
		p.runFor(merge.SilentPatience - tickPeriod)
		late.send(p.packet(0, 2, 5), mark2(3, 10, 2))
		p.wantHead(2)
		p.want(0, 2, "45,45", 0)
	})
}

func TestALateLaneIsWaitedForNoLonger(t *testing.T) {
	for name, c := range map[string]struct {
		press func(p *piped, live *feeder)
		wait  time.Duration
	}{
		"the other readouts are pressed": {func(p *piped, _ *feeder) { p.server.Heed(merge.Regard{Hurried: true, Reached: true}) }, time.Second},
		"the other lane has half of the memory": {func(p *piped, live *feeder) {
			live.send(p.packet(2, 802, 4))
		}, time.Second},
		"the beam is a trickle": {func(*piped, *feeder) {}, merge.SilentPatience},
		"the run is stopped by force, and no feeder is left": {func(p *piped, live *feeder) {
			p.forceStop(1)
			p.connect(hello2(5, 1, 0, 1), hello)
			must(p, live.conn.Close())
		}, merge.AbsentPatience},
	} {
		t.Run(name, func(t *testing.T) {
			withLateLane(t, func(p *piped, live, _ *feeder) {
				c.press(p, live)
				p.runFor(c.wait - tickPeriod)
				p.wantHead(0)
				p.runFor(tickPeriod)
				p.wantHead(2)
				p.want(0, 2, "4,4", 0)
			})
		})
	}
}

func TestAStopWaitsForAFeederThatConnectsAgainAfterASilence(t *testing.T) {
	withPiped(t, func(p *piped) {
		c := p.connect(hello2(0, 0, 0, 1), mark2(3, 0, 0), p.packet(0, 1, 4, 5), mark2(3, 10, 1))
		p.stopAt(1)
		p.runFor(2 * merge.AbsentPatience)
		must(t, c.conn.Close())
		p.runFor(merge.AbsentPatience / 2)
		p.connect(hello2(0, 0, 0, 1), p.packet(1, 2, 4, 5), mark2(3, 20, 2))
		p.wantHead(2)
	})
}
