package mirror_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

var update = flag.Bool("update", false, "write the golden file")

type records = map[string][]byte

// faultyDisk refuses writes while it is full.
type faultyDisk struct {
	mirrortest.Memory
	full bool
}

func (d *faultyDisk) Append(pages []byte) error {
	if d.full {
		return errors.New("no space")
	}
	return d.Memory.Append(pages)
}

// site is a leader, and stores with store n in rack n mod 3.
type site struct {
	sender   *mirror.Sender
	at       mirrorwire.Position
	now      time.Time
	history  []records // by commit
	disks    []*faultyDisk
	replicas []*mirror.Replica
}

func newSite(stores int) *site {
	s := &site{at: mirrorwire.Position{Era: 7, Term: 2, Run: 3}, now: time.Unix(1000, 0), history: []records{{}}}
	s.sender = mirror.NewSender(s.at, mirror.Source{Snapshot: s.snapshot})
	for range stores {
		d := &faultyDisk{}
		s.disks, s.replicas = append(s.disks, d), append(s.replicas, mirror.OpenReplica(d, mirrorwire.Position{}))
	}
	return s
}

// snapshot gives one record at a time, so that commits come in between.
func (s *site) snapshot() mirror.Snapshot {
	keys := slices.Sorted(maps.Keys(s.history[s.at.Seq]))
	return func(put func(string, []byte)) bool {
		if len(keys) > 0 {
			if value := s.history[s.at.Seq][keys[0]]; value != nil {
				put(keys[0], value)
			}
			keys = keys[1:]
		}
		return len(keys) > 0
	}
}

func (s *site) commit(put, value, remove string) {
	next := maps.Clone(s.history[s.at.Seq])
	delete(next, remove)
	next[put] = []byte(value)
	s.at.Seq, s.history = s.at.Seq+1, append(s.history, next)
	s.sender.Commit(s.at, records{put: []byte(value)}, []string{remove})
}

func (s *site) call(store int) mirrorwire.Orders {
	return s.sender.Serve(store, store%3, s.replicas[store].Report(), 2, s.now)
}

func (s *site) read(store int) mirror.Reader {
	r := mirror.Reader{Records: records{}}
	file, _ := s.disks[store].Read(0, 1<<30)
	for piece := range slices.Chunk(file, 5000) {
		r.Take(piece)
	}
	return r
}

func TestAMirrorIsAlwaysSomeCommitAndASafeOneIsInTwoRacks(t *testing.T) {
	for seed := range uint64(20) {
		s, random := newSite(5), rand.New(rand.NewPCG(seed, 0))
		for range 1500 {
			s.now = s.now.Add(20 * time.Millisecond)
			switch store, roll := random.IntN(5), random.IntN(100); {
			case roll < 15:
				s.commit(fmt.Sprint(random.IntN(8)), fmt.Sprint(random.Int()), fmt.Sprint(random.IntN(8)))
			case roll < 25:
				s.call(store) // the reply is lost
			case roll < 26:
				s.replicas[store] = mirror.OpenReplica(s.disks[store], mirrorwire.Position{})
			case roll < 28:
				s.disks[store].full = random.IntN(3) == 0
			case roll < 29:
				s.sender.Renew()
			default:
				_ = s.replicas[store].Apply(s.call(store)) // it fails while the disk is full
			}
		}
		safe, racks := s.sender.Safe(), map[int]bool{}
		for store := range s.disks {
			r := s.read(store)
			if r.At.Era != 0 && !reflect.DeepEqual(r.Records, s.history[r.At.Seq]) || r.Err != nil || r.At != s.replicas[store].Report().Copy {
				t.Fatalf("seed %d: store %d has %q at %+v (%v), want %q", seed, store, r.Records, r.At, r.Err, s.history[r.At.Seq])
			}
			if r.At.Compare(safe) >= 0 {
				racks[store%3] = true
			}
		}
		if safe.Seq == 0 || len(racks) < 2 {
			t.Errorf("seed %d: commit %d is safe, in racks %v", seed, safe.Seq, racks)
		}
	}
}

func TestAStoreThatFailsOrFallsSilentGivesWayToAnotherInItsRack(t *testing.T) {
	for _, callers := range [][]int{{0, 1, 3}, {1, 3}} {
		s := newSite(4)
		s.call(0)
		s.disks[0].full = true
		s.commit("key", "value", "")
		for range 20 {
			for _, store := range callers {
				_ = s.replicas[store].Apply(s.call(store)) // it fails on store 0
			}
			s.now = s.now.Add(100 * time.Millisecond)
		}
		if s.sender.Safe() != s.at || s.sender.Racks() != 2 {
			t.Errorf("with calls from %v, %+v is safe, in %d racks", callers, s.sender.Safe(), s.sender.Racks())
		}
	}
}

func TestTheStoresOfASlowLeaderFinishTheirSnapshots(t *testing.T) {
	s := newSite(6)
	for key := range 10 {
		s.commit(fmt.Sprint(key), "value", "")
	}
	for call := range 6 * 15 {
		s.now = s.now.Add(time.Second)
		_ = s.replicas[call%6].Apply(s.call(call % 6)) // the disk has room
	}
	if s.sender.Safe() != s.at {
		t.Errorf("only %+v is safe", s.sender.Safe())
	}
}

func TestAFileIsWrittenAfreshBeforeItGrowsLarge(t *testing.T) {
	s := newSite(1)
	for range 10_000 {
		s.commit("key", "value", "")
		_ = s.replicas[0].Apply(s.call(0)) // the disk has room
	}
	if r := s.read(0); r.At != s.at || r.Bytes > 17<<20 {
		t.Errorf("the mirror has %d bytes, and reaches %+v", r.Bytes, r.At)
	}
}

func TestALineageHasOnlyTheCommitsThatLedToIt(t *testing.T) {
	var lineage mirror.Lineage
	first := lineage.Begin(mirrorwire.Position{}, time.UnixMicro(100))
	first.Seq = 5
	second := lineage.Begin(first, time.UnixMicro(50)) // its clock is behind
	second.Seq = 9
	for p, want := range map[mirrorwire.Position]bool{
		{}: true, first: true, second: true,
		{Era: 100, Seq: 6}: false, {Era: second.Era, Seq: 10}: false, {Era: 200, Seq: 7}: false,
	} {
		if lineage.Contains(second, p) != want {
			t.Errorf("%+v has %+v: want %v", lineage, p, want)
		}
	}
}

func TestTheGoldenMirrorIsReadUpToAnyDamage(t *testing.T) {
	const golden = "testdata/v1.mirror"
	if *update {
		s := newSite(1)
		for _, change := range [][3]string{{"a", "1", ""}, {"b", "2", ""}, {"c", "3", "a"}} {
			s.commit(change[0], change[1], change[2])
			_ = s.replicas[0].Apply(s.call(0)) // the disk has room
		}
		file, _ := s.disks[0].Read(0, 1<<30)
		if err := os.WriteFile(golden, file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.ReadFile(golden)
	if err != nil {
		t.Fatal(err)
	}
	whole := mirror.Reader{Records: records{}}
	if whole.Take(file); whole.At != (mirrorwire.Position{Era: 7, Seq: 3, Term: 2, Run: 3}) || !reflect.DeepEqual(whole.Records, records{"b": []byte("2"), "c": []byte("3")}) {
		t.Errorf("it reads as %+v", whole)
	}
	for at := 2 * 4096; at < 2*4096+45; at++ {
		damaged, r := slices.Clone(file), mirror.Reader{Records: records{}}
		damaged[at]++
		if r.Take(damaged); r.At.Seq != 2 || !reflect.DeepEqual(r.Records, records{"a": []byte("1"), "b": []byte("2")}) {
			t.Errorf("with byte %d changed it reads as %+v", at, r)
		}
	}
}

// Earlier releases put 4,096 records in a frame, however large they were.
func TestAFrameOfAnySizeIsRead(t *testing.T) {
	s, menus := newSite(1), make([]byte, 129<<20)
	s.history[0]["menus"] = menus
	for range 3 {
		if err := s.replicas[0].Apply(s.call(0)); err != nil {
			t.Fatal(err)
		}
	}
	if found := s.disks[0].Open().Report().Copy; found != s.at {
		t.Errorf("after a restart the mirror reaches %+v, want %+v", found, s.at)
	}
}

func TestAFrameThatCannotBeReadBackIsNotAcknowledged(t *testing.T) {
	for _, at := range []int{0, 6, 20} {
		s := newSite(1)
		orders := s.call(0)
		orders.Frame = slices.Clone(orders.Frame)
		orders.Frame[at]++
		if err := s.replicas[0].Apply(orders); err == nil || s.replicas[0].Report().Frames != 0 {
			t.Errorf("with byte %d changed the store reports %+v, %v", at, s.replicas[0].Report(), err)
		}
	}
}

func TestALargeCommitIsMirroredInSmallFrames(t *testing.T) {
	s, blocks := newSite(1), records{}
	_ = s.replicas[0].Apply(s.call(0)) // the disk has room
	for i := range 40 {
		blocks[fmt.Sprint(i)] = make([]byte, 1<<20)
	}
	s.at.Seq, s.history = s.at.Seq+1, append(s.history, blocks)
	s.sender.Commit(s.at, blocks, nil)
	for range len(blocks) + 2 {
		orders := s.call(0)
		if err := s.replicas[0].Apply(orders); err != nil || len(orders.Frame) > 2<<20 {
			t.Fatalf("a frame has %d bytes, %v", len(orders.Frame), err)
		}
	}
	if r := s.read(0); r.At != s.at || len(r.Records) != len(blocks) {
		t.Errorf("the mirror has %d records, and reaches %+v", len(r.Records), r.At)
	}
}
