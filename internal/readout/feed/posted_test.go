package feed

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	library "valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
)

// awaitHead waits until the readout has taken the events below an ID.
func (f *fed) awaitHead(id uint64) {
	f.Helper()
	for head, moved := f.Head(); head.NextID < id; head, moved = f.Head() {
		select {
		case <-moved:
		case <-time.After(30 * time.Second):
			f.Fatalf("the readout has taken the events below %d, and not those up to %d", head.NextID, id)
		}
	}
}

// The feeder writes an event every millisecond, and fails after 190 ms, which is 90 ms after the last mark that a large site asks for.
func TestAFeederOfALargeSiteThatCrashesOrHangsLosesOnlyItsLastMilliseconds(t *testing.T) {
	const written, safe = 190, 185
	for _, c := range []struct {
		name  string
		lanes int
		hangs bool
	}{{"ring crashes", 0, false}, {"ring hangs", 0, true}, {"TCP hangs", 1, true}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			period := model.Period{Start: time.Now().Add(-time.Second), Block: time.Minute, External: true}
			f := &fed{TB: t, dir: t.TempDir(), fill: model.Fill{Number: 3, Period: period}, markEvery: 100 * time.Millisecond, kill: func() {}}
			f.restart()
			t.Cleanup(f.kill)
			folder, err := os.Open(f.dir)
			must(t, err)
			config := library.Config{FirstBoard: 4, Boards: 2, RingBytes: 1 << 20, Lanes: c.lanes, Dial: library.OverTCP(boardKey, f.addr)}
			if c.lanes == 0 {
				config.Dial = func(context.Context) (net.Conn, error) {
					return net.Dial("unix", fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), board.SocketName))
				}
			}
			// A feeder whose context ends sends nothing more, just as if it had crashed.
			alive, crash := context.WithCancel(t.Context())
			marked := make(chan struct{})
			var feeding sync.WaitGroup
			feeding.Go(func() {
				_ = library.Serve(alive, config, func(_ context.Context, run *library.Run) error {
					for id := range uint64(written) {
						if err := run.Event(id, int64(id)*1e6, []byte{1}, []byte{2}); err != nil {
							t.Error(err)
						}
						if id == 100 {
							select {
							case <-marked:
							case <-alive.Done():
							}
						}
					}
					if !c.hangs {
						crash()
					}
					<-alive.Done()
					return nil
				})
			})
			t.Cleanup(func() { crash(); feeding.Wait(); _ = folder.Close() })
			f.awaitHead(95)
			close(marked)
			f.awaitHead(safe)
			whole := 0
			f.read(0, safe, func(_ uint64, record []byte) {
				if len(record) == 2*len(fragmentOf(0, 4)) {
					whole++
				}
			})
			if whole != safe {
				t.Errorf("%d of the first %d events have both fragments", whole, safe)
			}
		})
	}
}

func (f *fed) posted(beamNs int64, nextID uint64) ring.PostedMark {
	return ring.PostedMark{Fill: 3, StartUnixNs: f.fill.Start.UnixNano(), BeamNs: beamNs, NextID: nextID}
}

func TestAFeederThatWasOnlyHeldUpGoesOnAfterItsPostedMarkWasTaken(t *testing.T) {
	f := startFed(t)
	d := f.newDriver(0, 0)
	d.write(f.packet(0, 2, 4, 5), f.packet(2, 4, 4, 5))
	d.ring.Post(f.posted(400, 4))
	d.send(mark2(3, 0, 0))
	f.awaitHead(4)
	d.write(f.packet(4, 6, 4, 5))
	d.send(mark2(3, 200, 2), mark2(3, 1000, 6))
	d.await(board.Status{NextBlock: 2, TakenNs: 1000, TakenID: 6})
	if f.want(0, 6, strings.Repeat(",45", 6)[1:], 0, 6); d.notices != "" {
		t.Errorf("the feeder is told of a mistake: %s", d.notices)
	}
}

func TestAPostedMarkThatDoesNotContinueTheSentOnesIsIgnored(t *testing.T) {
	for name, change := range map[string]func(*ring.PostedMark){
		"of another fill":   func(m *ring.PostedMark) { m.Fill++ },
		"of another site":   func(m *ring.PostedMark) { m.StartUnixNs-- },
		"at a boundary":     func(m *ring.PostedMark) { m.BeamNs = 1000 },
		"back in time":      func(m *ring.PostedMark) { m.BeamNs = 100 },
		"with an absurd ID": func(m *ring.PostedMark) { m.NextID = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFed(t)
			d := f.newDriver(0, 0)
			d.write(f.packet(0, 2, 4, 5), f.packet(2, 4, 4, 5))
			m := f.posted(400, 4)
			change(&m)
			d.ring.Post(m)
			d.send(mark2(3, 0, 0), mark2(3, 200, 2))
			f.awaitHead(2)
			must(t, d.conn.Close())
			for f.server.feed.Fills()[0].Fed() {
				time.Sleep(time.Millisecond)
			}
			if head, _ := f.Head(); head.BeamNs != 200 || head.NextID != 2 {
				t.Errorf("the head is at %+v", head)
			}
		})
	}
}
