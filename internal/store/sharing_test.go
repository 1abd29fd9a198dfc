package store

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/storeclient/placement"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// modelSpeed is the bytes a second of a slowDisk.
const modelSpeed = 100e6

// slowDisk is a folder that takes time on the test's fake clock. Like a real disk, it serves reads and syncs in the
// order in which they come, and a write costs nothing until it is synced. No read comes from a cache.
type slowDisk struct {
	disk.FS
	mu     sync.Mutex
	freeAt time.Time
	opened map[string][]time.Time
}

func (d *slowDisk) use(bytes int) {
	d.mu.Lock()
	wait := max(time.Until(d.freeAt), 0) + time.Duration(float64(bytes)/modelSpeed*float64(time.Second))
	d.freeAt = time.Now().Add(wait)
	d.mu.Unlock()
	time.Sleep(wait)
}

func (d *slowDisk) Create(path string) (disk.File, error) {
	f, err := d.FS.Create(path)
	return &slowFile{File: f, disk: d}, err
}

func (d *slowDisk) Open(path string, _ disk.Source) (disk.File, error) {
	d.mu.Lock()
	d.opened[path] = append(d.opened[path], time.Now())
	d.mu.Unlock()
	f, err := d.FS.Open(path, disk.Cache)
	return &slowFile{File: f, disk: d}, err
}

func (*slowDisk) SyncDir(string) error { return nil }

type slowFile struct {
	disk.File
	disk     *slowDisk
	unsynced int
}

func (f *slowFile) ReadAt(p []byte, at int64) (int, error) {
	f.disk.use(len(p))
	return f.File.ReadAt(p, at)
}

func (f *slowFile) WriteAt(p []byte, at int64) (int, error) {
	f.unsynced += len(p)
	return f.File.WriteAt(p, at)
}

func (f *slowFile) Sync() error {
	f.disk.use(f.unsynced)
	f.unsynced = 0
	return nil
}

// slowPair is two real stores on slow disks, which are reached through pipes.
type slowPair struct {
	t      *testing.T
	ctx    context.Context
	nodes  []site.Node
	stores [2]*Store
	all    sync.WaitGroup
	// worstSync is the longest that the beam has waited for a sync.
	worstSync atomic.Int64
}

// onSlowDisks runs a story on a fake clock.
func onSlowDisks(t *testing.T, story func(*slowPair)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		p := &slowPair{t: t, ctx: ctx, nodes: []site.Node{{Role: site.Store}, {Role: site.Store, Index: 1, Rack: 1}}}
		for i := range p.stores {
			p.open(i, &slowDisk{FS: disk.Folder(t.TempDir()), opened: map[string][]time.Time{}})
		}
		defer p.all.Wait()
		defer stop()
		story(p)
	})
}

func (p *slowPair) open(i int, fs disk.FS) {
	var err error
	p.stores[i], err = Open(Config{
		Node: p.nodes[i], FS: fs, BufferBytes: 1 << 30, Peers: p.client(true), Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
	})
	p.check(err)
}

func (p *slowPair) check(err error) {
	if err != nil && p.ctx.Err() == nil {
		p.t.Error(err)
	}
}

func (p *slowPair) client(forRepair bool) *storeclient.Client {
	return storeclient.New(storeclient.Config{Stores: p.nodes, ForRepair: forRepair, Dial: func(_ context.Context, to site.Node) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(p.ctx, func() { _ = far.Close() })
		c := session{Store: p.stores[to.Index], socket: far, isNode: true}
		c.Stream = far
		p.all.Go(func() { _ = c.serve(p.ctx) })
		return near, nil
	}})
}

// beam has four builders use a share of each disk's speed, and lets a second pass.
func (p *slowPair) beam(share float64) {
	const builders, period = 4, 60 * time.Millisecond
	for n := range builders * len(p.stores) {
		s, random := p.stores[n%2], rand.New(rand.NewPCG(uint64(n), 0))
		p.all.Go(func() {
			for idleFrom, due := time.Now(), time.Now(); p.ctx.Err() == nil; idleFrom = time.Now() {
				due = due.Add(period/2 + time.Duration(random.Int64N(int64(period))))
				time.Sleep(time.Until(due))
				began := time.Now()
				s.FS.(*slowDisk).use(int(share * modelSpeed / builders * period.Seconds()))
				s.throttle.liveSync(idleFrom, began, time.Now())
				if waited := int64(time.Since(due)); waited > p.worstSync.Load() {
					p.worstSync.Store(waited)
				}
			}
		})
	}
	time.Sleep(time.Second)
}

func (p *slowPair) wantBeamOnTime() {
	worst := time.Duration(p.worstSync.Load())
	if p.t.Logf("the beam waited %v at worst", worst); worst > 2*placement.MinPatience {
		p.t.Errorf("the beam waited %v for a sync", worst)
	}
}

// put writes an archive of so many megabytes to both stores.
func (p *slowPair) put(name uint64, megabytes int) segment.ID {
	id, _, err := p.client(false).Put(p.ctx, segment.Archive, name, func(add func(*parcel.Parcel) error) (err error) {
		data := make([]byte, 100_000)
		for n := 0; n < 10*megabytes && err == nil; n++ {
			err = add(&parcel.Parcel{Events: []parcel.Stored{{ID: uint64(n), Data: data}}})
		}
		return err
	})
	p.check(err)
	return id
}

func TestALargeArchiveDoesNotHoldUpTheBeam(t *testing.T) {
	onSlowDisks(t, func(p *slowPair) {
		p.beam(1.0 / 3)
		began := time.Now()
		p.put(1, 150)
		took := time.Since(began)
		if t.Logf("the archive took %v", took); took > 10*time.Second {
			t.Errorf("the archive took %v", took)
		}
		time.Sleep(time.Second)
		p.wantBeamOnTime()
	})
}

// Each of the two stores copies from the other, as all the stores of a site do when they repair a dead one. Stage two
// has a backlog, and reads as fast as it can.
func TestRepairGetsAQuarterOfTheDiskUnlessTheBeamNeedsIt(t *testing.T) {
	for beam, least := range map[float64]float64{0.2: 0.25, 0.4: 0.25, 0.7: 0.05} {
		t.Run(fmt.Sprint(beam), func(t *testing.T) {
			onSlowDisks(t, func(p *slowPair) {
				const watched = 6 * time.Second
				backlog := p.put(100, 1)
				var lost []segment.ID
				for n := range uint64(2 * copiers) {
					lost = append(lost, p.put(n, 3))
				}
				p.beam(beam)
				var judged, repaired atomic.Int64
				for lane := range 40 {
					p.all.Go(func() {
						for c := p.client(false); c.Read(p.ctx, backlog, []string{p.nodes[lane%2].Name()}, (*segment.Reader).Verify) == nil; {
							judged.Add(backlog.Bytes)
						}
					})
				}
				for n, id := range lost {
					p.all.Go(func() {
						for s := p.stores[n%2]; p.ctx.Err() == nil; repaired.Add(id.Bytes) {
							p.check(s.files.Delete(id, func(segment.ID) bool { return true }))
							p.check(s.obtain(p.ctx, model.CopyOrder{Segment: id, From: []site.Node{p.nodes[1-n%2]}}))
						}
					})
				}
				time.Sleep(2 * time.Second)
				judged.Store(0)
				repaired.Store(0)
				time.Sleep(watched)
				// A repaired byte is read from one of the two disks and written to the other.
				repair, stageTwo := float64(repaired.Load())/watched.Seconds()/modelSpeed, float64(judged.Load())/2/watched.Seconds()/modelSpeed
				if t.Logf("repair has %.2f of each disk, and stage two %.2f", repair, stageTwo); repair < least || stageTwo < floorShare/2 {
					t.Errorf("repair has %.2f of each disk, and stage two %.2f", repair, stageTwo)
				}
				p.wantBeamOnTime()
			})
		})
	}
}

// The store holds more than its least speed would read in the period, and never runs for a whole round.
func TestTheScrubGoesRoundInItsPeriodAcrossRestarts(t *testing.T) {
	onSlowDisks(t, func(p *slowPair) {
		const period, files = 10 * time.Second, 150
		for name := range uint64(files) {
			p.put(name, 1)
		}
		fs := p.stores[0].FS.(*slowDisk)
		for range 2 {
			p.open(0, fs)
			p.stores[0].ScrubPeriod = period
			running, stop := context.WithTimeout(p.ctx, period/2+period/10) // each start costs a rest
			p.stores[0].scrubInBackground(running)
			stop()
		}
		for _, id := range p.stores[0].files.List() {
			if len(fs.opened[segfiles.Path(id)]) == 0 {
				t.Fatalf("%v was not read", id)
			}
		}
		s := p.stores[0]
		if s.scrubLog.overdue(time.Now(), period) > 0 || s.scrubLog.overdue(time.Now().Add(period), period) == 0 {
			t.Error("the scrub is to be overdue only once it has stopped for a period")
		}
	})
}
