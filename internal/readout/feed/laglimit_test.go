package feed

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestALaggingFeederIsWaitedForWhileTheSpillHasRoom(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		prompt, lagging := p.drive(4, 1, 1<<16), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		prompt.mark(0, 0)
		prompt.write(p.packet(0, 1000, 4))
		prompt.mark(10, 1000)
		p.runFor(5 * time.Second)
		lagging.send(p.packet(0, 1000, 5), mark2(3, 10, 1000))
		p.wantHead(1000)
		p.wantWhole(0, 1000)
	})
}

// lagStepEvents makes a board fill 64 KiB in about 2 s.
const lagStepEvents = 60

func (p *piped) lagStep(board uint16, step uint64) (packet []byte, beamNs int64, next uint64) {
	next = (step + 1) * lagStepEvents
	return p.packet(next-lagStepEvents, next, board), int64(step+1) * int64(laggingStep), next
}

// promptFeeder returns a function that has board 4's feeder send one step of beam. It drops what finds its ring full.
func (p *piped) promptFeeder(overTCP bool) func(step uint64) {
	if overTCP {
		c := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0))
		queue := make(chan []byte, 1000)
		go func() {
			for {
				select {
				case message := <-queue:
					_, _ = c.conn.Write(message) // the test checks what has arrived
				case <-p.Context().Done():
					return
				}
			}
		}()
		return func(step uint64) {
			packet, beamNs, next := p.lagStep(4, step)
			queue <- append(packet, mark2(3, beamNs, next)...)
		}
	}
	d := p.drive(4, 1, 1<<16)
	d.mark(0, 0)
	return func(step uint64) {
		packet, beamNs, next := p.lagStep(4, step)
		if room, _ := d.ring.Reserve(d.ring.Head(), len(packet)); room != nil {
			d.write(packet)
		}
		d.mark(beamNs, next)
	}
}

func TestAFeederCanLagByTenTimesTheMemory(t *testing.T) {
	const lag, steps = 200, 300
	for _, overTCP := range []bool{false, true} {
		withSpill(t, 1<<24, func(p *piped) {
			prompt, lagging := p.promptFeeder(overTCP), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
			for step := range uint64(steps + lag) {
				if p.runFor(laggingStep); step < steps {
					prompt(step)
				}
				if step >= lag {
					packet, beamNs, next := p.lagStep(5, step-lag)
					lagging.send(packet, mark2(3, beamNs, next))
					p.wantHead(next)
					p.wantWhole(next-lagStepEvents, next)
					p.Release(ids.Of(ids.Range{End: next}))
				}
			}
			if p.runFor(laggingStep); p.server.shelved.Load() != 0 || p.server.asideFiles.Load() != 0 {
				t.Errorf("%d bytes are left on disk", p.server.shelved.Load())
			}
		})
	}
}

// A ring's reader uses a freed packet's index again for a later one.
func TestPacketsThatAreSetAsideKeepTheirEventsSizes(t *testing.T) {
	const events = 100
	size := func(id uint64) int { return 2000 + 8*int(id) }
	withSpill(t, 1<<24, func(p *piped) {
		prompt, lagging := p.drive(4, 1, 1<<16), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		prompt.mark(0, 0)
		for id := range uint64(events) {
			p.runFor(laggingStep)
			prompt.write(p.sized(id, size(id)))
			prompt.mark(int64(id+1)*int64(laggingStep), id+1)
		}
		lagging.send(p.packet(0, events, 5), mark2(3, events*int64(laggingStep), events))
		p.wantHead(events)
		p.read(0, events, func(id uint64, record []byte) {
			if want := size(id) + len(fragmentOf(id, 5)); len(record) != want {
				t.Errorf("event %d has %d bytes, want %d", id, len(record), want)
			}
		})
	})
}

// A feeder's library frees only what is taken, so its ring would overflow otherwise.
func TestAFeederIsToldThatWhatIsSetAsideIsTaken(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		prompt := p.promptFeeder(true)
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for step := range uint64(100) {
			p.runFor(laggingStep)
			prompt(step)
		}
		p.runFor(laggingStep)
		for _, f := range p.server.attached {
			taken := f.streams[0].Status().TakenID
			if prompt := f.hello.FirstBoard == 4; prompt && (taken < 85*lagStepEvents || taken >= 100*lagStepEvents) || !prompt && taken != 0 {
				t.Errorf("board %d's feeder is told that the events below %d are taken", f.hello.FirstBoard, taken)
			}
		}
		if len(p.server.attached) != 2 {
			t.Errorf("%d feeders are attached", len(p.server.attached))
		}
	})
}

func TestThePromptFeederLosesNothingWhenTheWaitForALaggingOneEnds(t *testing.T) {
	for name, c := range map[string]struct {
		spillBytes int64
		before     func(p *piped, lagging *feeder)
		within     time.Duration
	}{
		"it never catches up":  {1 << 24, func(*piped, *feeder) {}, merge.SilentPatience + time.Second},
		"the disk has no room": {1 << 16, func(*piped, *feeder) {}, 4 * time.Second},
		"the disk fails":       {1 << 24, func(p *piped, _ *feeder) { p.server.Dir = filepath.Join(p.TempDir(), "gone") }, 2 * time.Second},
		"it has gone":          {1 << 24, func(p *piped, lagging *feeder) { must(p, lagging.conn.Close()) }, 2 * time.Second},
		"others are pressed":   {1 << 24, func(p *piped, _ *feeder) { p.server.Heed(merge.Regard{Hurried: true}) }, 2 * time.Second},
	} {
		for _, overTCP := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				withSpill(t, c.spillBytes, func(p *piped) {
					prompt := p.promptFeeder(overTCP)
					c.before(p, p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0)))
					var built uint64
					steps := uint64(c.within / laggingStep)
					for step := range steps {
						p.runFor(laggingStep)
						prompt(step)
						p.runFor(0)
						head, _ := p.Head()
						if got := p.boardsIn(built, head.NextID); uint64(strings.Count(got, "4")) != head.NextID-built {
							t.Fatalf("the events from %d on have the boards %v", built, got)
						}
						built = head.NextID
						p.Release(ids.Of(ids.Range{End: built}))
					}
					p.wantHead(steps * lagStepEvents)
				})
			})
		}
	}
}

func TestNoRoomIsTakenForAFeederThatTheSiteWouldMask(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, AutoMasked: ids.Of(ids.One(5))})
		p.stopAt(0)
		prompt := p.promptFeeder(false)
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for step := range uint64(20) {
			p.runFor(laggingStep)
			prompt(step)
		}
		p.wantHead(20 * lagStepEvents)
	})
}

func TestACopyThatHangsHoldsUpNoRing(t *testing.T) {
	for _, overTCP := range []bool{false, true} {
		withSpill(t, 1<<24, func(p *piped) {
			p.server.settingAside.Store(true) // the test is the disk
			prompt := p.promptFeeder(overTCP)
			p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
			var hung *merge.Aside
			var built uint64
			for step := range uint64(100) {
				p.runFor(laggingStep)
				if prompt(step); hung == nil {
					hung = p.server.dueAside()
				}
				p.runFor(0)
				head, _ := p.Head()
				if got := p.boardsIn(built, head.NextID); uint64(strings.Count(got, "4")) != head.NextID-built {
					p.Fatalf("the events from %d on have the boards %v", built, got)
				}
				built = head.NextID
				p.Release(ids.Of(ids.Range{End: built}))
			}
			p.wantHead(100 * lagStepEvents)
			hung.Done(make([]byte, hung.Bytes), func() {})
		})
	}
}

// Its own ring lasts only a little longer than the buffer's time, however little of the readout's memory it takes.
func TestALightFeedersPacketsAreSetAsideByTheirAge(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		prompt, lagging := p.connect(hello2(4, 1, 0, 1), mark2(3, 0, 0)), p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		const steps = 100
		for id := range uint64(steps) {
			p.runFor(laggingStep)
			prompt.send(p.packet(id, id+1, 4), mark2(3, int64(id+1)*int64(laggingStep), id+1))
			p.runFor(0)
			at := slices.IndexFunc(p.server.attached, func(f *session) bool { return f.hello.FirstBoard == 4 })
			if held := time.Duration(id+1-p.server.attached[at].streams[0].Status().TakenID) * laggingStep; held > p.Depth()*3/4 {
				p.Fatalf("the prompt feeder must keep %v of beam", held)
			}
		}
		lagging.send(p.packet(0, steps, 5), mark2(3, steps*int64(laggingStep), steps))
		p.wantHead(steps)
		p.wantWhole(0, steps)
	})
}

func TestAMaskEndsTheWaitForALaggingFeeder(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		var masks atomic.Pointer[[]model.MaskChange]
		masks.Store(new([]model.MaskChange))
		p.server.MasksOf = func(ids.Fill) []model.MaskChange { return *masks.Load() }
		prompt := p.promptFeeder(false)
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for step := range uint64(60) {
			if p.runFor(laggingStep); step == 50 {
				masks.Store(&[]model.MaskChange{{FromID: 55 * lagStepEvents, Boards: parcel.SetOf(5)}})
			}
			prompt(step)
			head, _ := p.Head()
			p.Release(ids.Of(ids.Range{End: head.NextID}))
		}
		p.wantHead(60 * lagStepEvents)
	})
}

// The last process had set the first 3,000 events aside, so the ring begins after them. The lagging feeder is still paused.
func TestEventsThatWereSetAsideAreNoDeadTimeAfterARestart(t *testing.T) {
	withSpill(t, 1<<24, func(p *piped) {
		p.runFor(time.Second)
		p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics})
		p.stopAt(0)
		for range 10 {
			p.server.Heed(merge.Regard{Reached: true})
			p.runFor(laggingStep)
		}
		prompt := p.promptFeeder(false)
		for step := range uint64(12) {
			prompt(50 + step)
		}
		for step := range uint64(20) {
			p.server.Heed(merge.Regard{Reached: true})
			p.runFor(laggingStep)
			prompt(62 + step)
		}
		if head, _ := p.Head(); head.NextID < 50*lagStepEvents || p.Refusal(ids.One(10)).Answer == wire.GivenUp {
			t.Fatalf("the head is %+v, and the events are refused with %+v", head, p.Refusal(ids.One(10)))
		}
	})
}

// restartDuringALag has the readout restart 5 s into a lag of board 5, and reports whether board 4's events of that time survive.
func restartDuringALag(t *testing.T, overTCP bool, secondBoot string) (whole bool) {
	const steps = 50
	withSpill(t, 1<<24, func(p *piped) {
		dir, files := p.TempDir(), disktest.New()
		begin := func(boot string) {
			var err error
			must(p, p.Close())
			p.Buffer, err = buffer.Open(buffer.Config{Disk: files, Fill: 3, Start: p.fill.Start, Block: p.fill.Block, Depth: 2 * time.Second, SpillBytes: 1 << 24})
			must(p, err)
			p.server = NewServer(Config{FirstBoard: 4, Boards: 2, MemoryBytes: 64 << 10, Metrics: p.metrics, Boot: boot, FillDir: func(ids.Fill) string { return dir }})
			p.stopAt(0)
		}
		begin("first")
		memory := ring.OnHeap(1 << 16)
		var send func(packet []byte, beamNs int64, next uint64)
		join := func() {
			if overTCP {
				c := p.connect(hello2(4, 1, 0, 1))
				send = func(packet []byte, beamNs int64, next uint64) { c.send(append(packet, mark2(3, beamNs, next)...)) }
				return
			}
			d := p.driveRing(4, 1, memory)
			send = func(packet []byte, beamNs int64, next uint64) {
				if packet != nil {
					d.write(packet)
				}
				d.mark(beamNs, next)
			}
		}
		join()
		send(nil, 0, 0)
		p.connect(hello2(5, 1, 0, 1), mark2(3, 0, 0))
		for step := range uint64(steps) {
			p.runFor(laggingStep)
			send(p.lagStep(4, step))
		}
		p.runFor(laggingStep)
		p.server.Freeze()
		begin(secondBoot)
		join()
		lagging := p.connect(hello2(5, 1, 0, 1))
		send(p.lagStep(4, steps))
		whole = true
		for step := range uint64(steps + 1) {
			packet, beamNs, next := p.lagStep(5, step)
			lagging.send(packet, mark2(3, beamNs, next))
			p.wantHead(next)
			whole = whole && strings.Count(p.boardsIn(next-lagStepEvents, next), "45") == lagStepEvents
			p.Release(ids.Of(ids.Range{End: next}))
		}
		p.runFor(laggingStep)
		if left, err := os.ReadDir(dir); err != nil || len(left) > 0 || p.server.shelved.Load() != 0 {
			p.Errorf("%d files and %d bytes are left (%v)", len(left), p.server.shelved.Load(), err)
		}
	})
	return whole
}

func TestARestartKeepsARingsPacketsThatAreSetAside(t *testing.T) {
	if !restartDuringALag(t, false, "first") {
		t.Error("they are lost")
	}
	if restartDuringALag(t, false, "second") {
		t.Error("files that were never synced are believed after a reboot")
	}
}

func TestOpenBugARestartLosesATCPFeedersPacketsThatAreSetAside(t *testing.T) {
	openbug.Expect(t, !restartDuringALag(t, true, "first"), "a feeder on TCP is told that those packets are taken, and may no longer have them")
}
