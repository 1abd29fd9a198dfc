package segfiles

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/telemetry"
)

// news is an Observer that keeps the current state.
type news struct {
	open    map[string]bool
	damaged []segment.ID
	losses  int
}

func (*news) Found(segment.ID)                {}
func (*news) Sealed(segment.ID, []model.Part) {}
func (*news) Deleted(segment.ID)              {}
func (n *news) Damaged(id segment.ID) bool    { n.damaged = append(n.damaged, id); return false }
func (n *news) LostParcels()                  { n.losses++ }
func (n *news) Opened(file string)            { n.open[file] = true }
func (n *news) Closed(file string)            { delete(n.open, file) }

func open(t *testing.T, fs disk.FS, bufferBytes int64) *Files {
	t.Helper()
	s, err := Open(Config{FS: fs, BufferBytes: bufferBytes, Observer: &news{open: map[string]bool{}}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)})
	if err = errors.Join(err, s.Tend()); err != nil {
		t.Fatal(err)
	}
	return s
}

const eventBytes = 3000

func records(n uint64, events int) []byte {
	return segment.AppendParcel(nil, segmenttest.Parcel(n, events, eventBytes))
}

// promised is what a store has told others that it has.
type promised struct {
	parcels  []uint64
	segments []segment.ID
	ledger   string
}

// live writes a builder's segment. It syncs in the middle of parcels too, and ends in one.
func (p *promised) live(s *Files, name uint64) {
	d, err := s.Create(segment.Buffer, name, Live)
	if err != nil {
		return
	}
	for n := name * 10; n < name*10+4; n++ {
		all := records(n, int(n%3)*2)
		_, _ = d.Write(all[:len(all)/2+7]) // a failure shows at the next Sync
		if n%10 == 3 {
			_ = d.Sync()
			break
		}
		if n%2 == 0 {
			_ = d.Sync()
		}
		if _, err := d.Write(all[len(all)/2+7:]); err == nil && d.Sync() == nil {
			p.parcels = append(p.parcels, n)
		}
	}
	if id, err := d.Seal(); err == nil {
		p.segments = append(p.segments, id)
	}
}

func (p *promised) whole(s *Files, kind segment.Kind, name uint64, purpose Purpose) {
	d, err := s.Create(kind, name, purpose)
	if err != nil {
		return
	}
	_, _ = d.Write(records(name*10, 3)) // a failure shows at Seal
	if id, err := d.Seal(); err == nil {
		p.segments = append(p.segments, id)
	}
}

// work goes through every write path, and carries on after failures.
func (p *promised) work(s *Files) {
	for _, step := range []func(){
		func() {
			if s.SetLedger("the/ledger") == nil {
				p.ledger = "the/ledger"
			}
		},
		func() { p.live(s, 1) },
		func() { p.whole(s, segment.Archive, 2, Whole) },
		func() { p.whole(s, segment.Buffer, 3, Whole) },
		func() { p.whole(s, segment.Archive, 2, Replacement) },
		func() { p.live(s, 4) },
	} {
		step()
		_ = s.Tend() // may fail too
	}
}

// kept checks that a tended folder has all that was promised, and nothing unsound.
func (p promised) kept(t *testing.T, s *Files, when string) {
	t.Helper()
	var have []uint64
	var used int64
	for _, id := range s.List() {
		f, err := s.Read(id, disk.Device)
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		r := &segment.Reader{ID: id, Copies: []io.ReaderAt{disk.Unaligned{File: f}}}
		sheets, err := r.Sheets(segment.Everything)
		err = errors.Join(err, r.Verify(), r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error {
			if !bytes.Equal(e.Data, segmenttest.Event(e.ID, eventBytes)) {
				return fmt.Errorf("event %d has changed", e.ID)
			}
			return nil
		}), f.Close())
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		for _, sheet := range sheets {
			have = append(have, segmenttest.Number(sheet))
		}
		if id.Kind == segment.Buffer {
			used += id.Bytes
		}
	}
	for _, n := range p.parcels {
		if !slices.Contains(have, n) {
			t.Fatalf("%s: parcel %d was acknowledged, and is lost", when, n)
		}
	}
	for _, id := range p.segments {
		if !s.Has(id) {
			t.Fatalf("%s: %v was sealed, and is lost", when, id)
		}
	}
	if ledger, err := s.Ledger(); err != nil || p.ledger != "" && ledger != p.ledger {
		t.Fatalf("%s: the ledger is %q: %v", when, ledger, err)
	}
	if n := s.Observer.(*news); s.Room().UsedBytes != used || len(n.open) > 0 || len(n.damaged) > 0 {
		t.Fatalf("%s: %d bytes counted for %d held; open %v; damaged %v", when, s.Room().UsedBytes, used, n.open, n.damaged)
	}
}

// Each change to the disk fails in turn, alone or with the next few, as on a full
// disk. In each such history power is cut before every change, and again at a
// random change of the recovery.
func TestNothingPromisedIsLostToFailuresAndPowerCuts(t *testing.T) {
	for failAt, changes := 0, 1; failAt <= changes; failAt++ {
		for _, failures := range []int{1, 6} {
			random := rand.New(rand.NewPCG(uint64(failAt), uint64(failures)))
			memory, p := disktest.New(), new(promised)
			s := open(t, memory, 1<<30)
			change := 0
			cut := func(op disktest.Op) {
				when := fmt.Sprintf("%d failures from change %d, power cut before change %d (%s)", failures, failAt, change, op)
				p.kept(t, open(t, cutInRecovery(t, memory.PowerCut(random), random), 1<<30), when)
			}
			memory.SetHook(func(op disktest.Op) error {
				if change++; change >= failAt {
					cut(op)
				}
				if failAt > 0 && change >= failAt && change < failAt+failures {
					return syscall.ENOSPC
				}
				return nil
			})
			p.work(s)
			memory.SetHook(nil)
			if err := s.Tend(); err != nil || s.Room().Full {
				t.Fatalf("the store did not recover with its disk: %v", err)
			}
			p.kept(t, s, fmt.Sprintf("%d failures from change %d", failures, failAt))
			cut("end")
			if failAt == 0 {
				if changes = change; len(p.parcels) != 6 || len(p.segments) != 5 {
					t.Fatalf("with no failure the work promised only %+v", p)
				}
			}
		}
	}
}

func cutInRecovery(t *testing.T, memory *disktest.Memory, random *rand.Rand) *disktest.Memory {
	after, seen := memory, 0
	memory.SetHook(func(disktest.Op) error {
		if seen++; random.IntN(seen) == 0 {
			after = memory.PowerCut(random)
		}
		return nil
	})
	open(t, memory, 1<<30)
	return after
}

func mustCreate(t *testing.T, s *Files, kind segment.Kind, name uint64, purpose Purpose) *OpenSegment {
	t.Helper()
	d, err := s.Create(kind, name, purpose)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestFailedSyncIsNeverTriedAgain(t *testing.T) {
	memory := disktest.New()
	s := open(t, memory, 1<<30)
	d := mustCreate(t, s, segment.Buffer, 1, Live)
	_, err := d.Write(records(0, 1))
	changes := 0
	memory.SetHook(func(op disktest.Op) error {
		if changes++; op == disktest.Sync && changes == 2 {
			return syscall.EIO
		}
		return nil
	})
	first, second := d.Sync(), d.Sync()
	_, sealing := d.Seal()
	_, creating := s.Create(segment.Buffer, 2, Live)
	if err != nil || first == nil || second == nil || sealing == nil || !errors.Is(creating, ErrFailing) || changes != 2 {
		t.Fatalf("%v, %v, %v, %v, %v after %d changes", err, first, second, sealing, creating, changes)
	}
}

func TestRefusedRecordIsNotAcknowledged(t *testing.T) {
	d := mustCreate(t, open(t, disktest.New(), 1<<30), segment.Buffer, 1, Live)
	stream := slices.Concat(records(0, 1), records(1, 1))
	stream[len(stream)-1]++
	if _, err := d.Write(stream); !errors.Is(err, segment.ErrDamaged) || d.Taken() != int64(len(records(0, 1))) {
		t.Fatalf("took %d bytes: %v", d.Taken(), err)
	}
}

func TestSalvagedPrefixGetsTheIDOfTheOtherCopy(t *testing.T) {
	memory := disktest.New()
	d := mustCreate(t, open(t, memory, 1<<30), segment.Buffer, 1, Live)
	_, err := d.Write(slices.Concat(records(0, 2), records(1, 2)[:4000]))
	if err = errors.Join(err, d.Sync()); err != nil {
		t.Fatal(err)
	}
	crashed := open(t, memory.PowerCut(rand.New(rand.NewPCG(1, 1))), 1<<30)
	if id, err := d.Seal(); err != nil || !crashed.Has(id) {
		t.Fatalf("sealed %v, and salvaged %v: %v", id, crashed.List(), err)
	}
}

func TestCorruptOpenSegmentIsReportedAndRenamed(t *testing.T) {
	folder := disk.Folder(t.TempDir())
	d := mustCreate(t, open(t, folder, 1<<30), segment.Buffer, 1, Live)
	defer d.close()
	_, err := d.Write(slices.Concat(records(0, 2), records(1, 2), records(2, 2)))
	d.buffer[len(records(0, 2))+500]++
	if err = errors.Join(err, d.Sync()); err != nil {
		t.Fatal(err)
	}
	s := open(t, folder, 1<<30)
	promised{parcels: []uint64{0, 2}}.kept(t, s, "after corruption")
	if s.List()[0].Name == 1 || s.Observer.(*news).losses != 1 || s.Metrics.Counter("damaged_segments").Value() != 1 {
		t.Errorf("salvaged as %v with metrics %v", s.List(), s.Metrics.Snapshot().Counters)
	}
	if files, _ := folder.List("buffer"); len(files) != 1 || path.Ext(files[0].Name) != sealedSuffix {
		t.Errorf("left %v", files)
	}
}

// Rule 8: when parking is full, verdicts, repair, results and archives still fit.
func TestFullBufferKeepsRoomForWhatFreesIt(t *testing.T) {
	const limit = 1 << 20
	s := open(t, disktest.New(), limit)
	segments := []*OpenSegment{mustCreate(t, s, segment.Buffer, 1, Live), mustCreate(t, s, segment.Buffer, 2, Live)}
	var err error
	for n := uint64(0); err == nil; n++ {
		_, err = segments[n%2].Write(records(n, 2))
	}
	if _, room := s.Offer(); !errors.Is(err, ErrFull) || room != 0 || s.Room().UsedBytes > limit*parkingPercent/100 {
		t.Fatalf("%d bytes in flight, and room for %d: %v", s.Room().UsedBytes, room, err)
	}
	p := new(promised)
	p.whole(s, segment.Buffer, 3, Whole)
	p.whole(s, segment.Result, 4, Whole)
	p.whole(s, segment.Archive, 5, Whole)
	verdicts, fitted := mustCreate(t, s, segment.Buffer, 6, Live), 0
	for err = nil; err == nil; fitted++ {
		_, err = verdicts.Write(records(uint64(fitted), 0))
	}
	for _, d := range append(segments, verdicts) {
		if _, err := d.Seal(); err != nil {
			t.Fatal(err)
		}
	}
	if p.kept(t, s, "when full"); len(p.segments) != 3 || fitted < 100 || s.Room().UsedBytes > limit {
		t.Fatalf("%d segments and %d sheets fitted, in %d bytes", len(p.segments), fitted, s.Room().UsedBytes)
	}
	for _, id := range s.List() {
		if err := s.Delete(id, func(segment.ID) bool { return true }); err != nil {
			t.Fatal(err)
		}
	}
	if fill, _ := s.Offer(); fill != 0 {
		t.Errorf("an empty buffer has fill %v", fill)
	}
}

func TestSmallDiskShrinksTheBuffer(t *testing.T) {
	memory := disktest.New()
	memory.SetFree(DiskReserveBytes + 1000)
	if room := open(t, memory, 1<<30).Room(); room.BufferBytes != 1000 {
		t.Errorf("%+v", room)
	}
}

func TestLargeSegmentOnARealDisk(t *testing.T) {
	s := open(t, disk.Folder(t.TempDir()), 1<<30)
	d := mustCreate(t, s, segment.Buffer, 1, Live)
	var p promised
	for n := range uint64(20) {
		if _, err := d.Write(records(n, 99)); err != nil {
			t.Fatal(err)
		}
		p.parcels = append(p.parcels, n)
	}
	_, err := d.Write(records(20, 99)[:100_000])
	_, sealing := d.Seal()
	if err = errors.Join(err, sealing); err != nil {
		t.Fatal(err)
	}
	p.kept(t, s, "after sealing")
}

// unclaimed is an Observer to which no segment has been accepted.
type unclaimed struct{ *news }

func (unclaimed) Damaged(segment.ID) bool { return true }

// Until it is salvaged the store finishes no round of offers, and so may never be told to delete anything.
func TestADamagedSegmentIsSalvagedInAFullBuffer(t *testing.T) {
	memory, p := disktest.New(), new(promised)
	p.live(open(t, memory, 1<<30), 1)
	id := p.segments[0]
	memory.Flip(Path(id), id.Bytes-1)
	s := open(t, memory, id.Bytes)
	told := s.Observer.(*news)
	s.Observer = unclaimed{told}
	s.MarkDamaged(id, segment.ErrDamaged)
	if err := s.Tend(); err != nil || len(told.open) > 0 {
		t.Fatalf("%v are still open: %v", told.open, err)
	}
	s.Observer = told
	p.kept(t, s, "after the salvage")
}
