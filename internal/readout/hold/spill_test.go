package hold

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/hold/book"
)

var update = flag.Bool("update", false, "write the golden files of a new format version")

func TestAnOutageSpillsInTimeAndTheSpillIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20)
		r.beam(time.Second)
		if r.count("spilled_events") > 0 {
			t.Fatal("spilled before half the buffer time")
		}
		r.beam(7 * time.Second)
		r.wantHeld(0, 8000)
		r.wantHeld(1234, 1237)
		before := r.spillFiles()
		r.Release(set(0, 6000))
		time.Sleep(2 * time.Second)
		if after := r.spillFiles(); len(after) == 0 || slices.Contains(after, before[0]) || r.count("spilled_events") != 8000 {
			t.Errorf("files %v, then %v; %d events spilled", before, after, r.count("spilled_events"))
		}
		r.wantHeld(6000, 8000)
		r.Release(set(0, 8000))
		time.Sleep(time.Second)
		if d := r.residence(); d.Count() != 8000 || d.Max > 1150000 || len(r.spillFiles()) > 0 || r.SpillFill() != 0 {
			t.Errorf("residence of %d events up to %d us; files %v", d.Count(), d.Max, r.spillFiles())
		}
	})
}

func TestLowMemorySpillsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 256<<10)
		r.beam(time.Second)
		r.wantHeld(0, 1000)
	})
}

func TestAFailingDiskEndsInOverflowAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		obstacle := filepath.Join(t.TempDir(), "a file")
		must(t, os.WriteFile(obstacle, nil, 0o600))
		r := newRig(t, 256<<10, func(c *Config) { c.Dir = obstacle })
		r.beam(time.Second)
		if c := r.read(0, 1000); len(c.lost) > 0 || !c.held.Covers(span(0, 200)) || c.overflow.Len() != r.count("dead_time_events") || c.overflow.Len() < 700 || r.SpillFill() != 1 {
			t.Fatalf("spill fill %v: %+v", r.SpillFill(), c)
		}
		must(t, os.Remove(obstacle))
		r.beam(time.Second)
		r.wantHeld(0, 200)
		r.wantHeld(1100, 2000)
		must(t, r.Close())
	})
}

// crash starts a second hold on a copy of the files as they are now, after harm.
func (r *rig) crash(harm func(dir string)) *rig {
	synctest.Wait()
	c := r.config
	c.Dir = r.TempDir()
	must(r.T, os.CopyFS(c.Dir, os.DirFS(r.config.Dir)))
	harm(filepath.Join(c.Dir, filepath.Base(r.dir)))
	return openRig(r.T, c)
}

func edit(t *testing.T, path string, change func([]byte) []byte) {
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(data), 0o600))
}

func TestARestartKeepsSpillMarksAndReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20)
		old.beam(2 * time.Second)
		old.Release(set(0, 500))
		old.beam(1200 * time.Millisecond)
		r := old.crash(func(string) {})
		if head, _ := r.Head(); head.NextID != 3000 || !slices.Equal(r.Boundaries(0), []uint64{0, 1000, 2000, 3000}) || r.ListeningNs() != 3200e6 {
			t.Fatalf("head %+v, boundaries %v", head, r.Boundaries(0))
		}
		r.next = 3300
		must(t, r.write(100))
		if c := r.read(500, 3400); !c.held.Covers(span(500, 2040)) || !c.lost.Covers(span(2120, 3300)) || !c.held.Covers(span(3300, 3400)) {
			t.Errorf("after the restart: %+v", c)
		}
		if _, err := r.tryRead(t.Context(), span(499, 500), nil); !errors.Is(err, ErrReleased) {
			t.Errorf("a released event gave %v", err)
		}
		r.End()
		again := r.crash(func(string) {})
		if head, _ := again.Head(); !head.Ended || !slices.Equal(again.Boundaries(3), []uint64{3000, 3400}) {
			t.Errorf("head %+v after the end", head)
		}
		must(t, again.Remove())
		if left, _ := os.ReadDir(again.config.Dir); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	})
}

func TestASpillAheadOfTheJournalIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20)
		old.beam(2 * time.Second)
		r := old.crash(func(dir string) { must(t, os.Remove(filepath.Join(dir, journalName))) })
		must(t, r.Mark(0, 0))
		must(t, r.write(1000)) // some of these again
		r.wantHeld(0, 1000)
		if in := r.count("events_in"); in > 2000+200 {
			t.Errorf("%d events in: the spilled ones were taken twice", in)
		}
	})
}

func TestDamageCostsOnlyItsSpillRecords(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"header":    func(b []byte) []byte { b[17] ^= 1; return b },
		"body":      func(b []byte) []byte { b[100] ^= 1; return b },
		"torn tail": func(b []byte) []byte { return b[:len(b)-5000] },
	} {
		synctest.Test(t, func(t *testing.T) {
			old := newRig(t, 4<<20)
			old.beam(time.Second)
			time.Sleep(2 * time.Second)
			restarted := old.crash(func(dir string) { edit(t, spillPath(dir, 1), harm) })
			edit(t, spillPath(old.dir, 1), harm)
			for _, r := range []*rig{old, restarted} {
				if c := r.read(0, 1000); len(c.lost) != 1 || c.lost.Len() > 20 || len(c.overflow) > 0 {
					t.Errorf("%s: %+v", name, c)
				}
			}
		})
	}
}

func TestATornJournalGivesAnEarlierState(t *testing.T) {
	j := journal{dir: t.TempDir(), run: 9}
	defer j.close()
	c := checkpoint{marks: book.Marks{Block: 10}}
	var sizes []int
	for i := range uint64(4) {
		c.marks.Mark(int64(10*i), 100*i)
		c.released = set(0, i+1)
		must(t, j.save(c))
		info, err := j.out.Stat()
		must(t, err)
		sizes = append(sizes, int(info.Size()))
	}
	data, err := os.ReadFile(filepath.Join(j.dir, journalName))
	must(t, err)
	for cut := range len(data) + 1 {
		whole, _ := slices.BinarySearch(sizes, cut+1)
		got, _, err := parseJournal(append(data[:cut:cut], 0xFF, 0xFF), 9)
		if err != nil || !slices.Equal(got.marks.Boundaries, c.marks.Boundaries[:whole]) || got.released.Len() != uint64(whole) {
			t.Fatalf("cut at %d: %+v, %v", cut, got, err)
		}
	}
	j.appended = journalSlackBytes + 1
	c.marks.EndAt(2)
	must(t, j.save(c))
	data, err = os.ReadFile(filepath.Join(j.dir, journalName))
	must(t, err)
	if !bytes.Equal(data, appendEntry(nil, 9, c, 0)) {
		t.Error("a long journal was not written afresh")
	}
}

const golden = "testdata/v1"

func TestGoldenFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		if *update {
			must(t, r.write(4))
			r.Release(set(0, 1))
			time.Sleep(2 * time.Second)
			r.End()
			synctest.Wait()
			must(t, os.CopyFS(golden, os.DirFS(r.dir)))
		}
		r = r.crash(func(dir string) {
			must(t, os.RemoveAll(dir))
			must(t, os.CopyFS(dir, os.DirFS(golden)))
		})
		r.wantHeld(1, 4)
		if head, _ := r.Head(); head != (Head{NextID: 4, BeamNs: 4e6, Started: true, Ended: true}) || !slices.Equal(r.Released(), set(0, 1)) {
			t.Errorf("head %+v, released %v", head, r.Released())
		}
	})
}

func addGolden(f *testing.F, name string) {
	data, err := os.ReadFile(filepath.Join(golden, name))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
}

func FuzzSpill(f *testing.F) {
	addGolden(f, "1.spill")
	f.Fuzz(func(t *testing.T, data []byte) {
		data = bytes.Clone(data)
		if len(data) >= spillHeaderBytes { // let the fuzzer past the first record's checksums
			end := min(spillRecordBytes(uint64(le.Uint32(data[12:])), int(le.Uint32(data[24:]))), len(data))
			le.PutUint32(data[28:], checksum(data[spillHeaderBytes:end]))
			le.PutUint32(data[32:], checksum(data[:32]))
		}
		batches, _ := scanSpill(bytes.NewReader(data), int64(len(data)), 9, 1)
		for _, b := range batches {
			events, records, err := parseSpillRecord(data[b.Place.At:][:b.Place.Bytes], 9, b.Range)
			if err != nil {
				continue
			}
			if from, to := lengths(make([]uint32, b.Len()), events, 0); from != 0 || to > len(records) {
				t.Errorf("records from %d to %d of %d bytes", from, to, len(records))
			}
		}
	})
}

func FuzzJournal(f *testing.F) {
	addGolden(f, journalName)
	f.Add(appendEntry(nil, 9, checkpoint{released: ids.Of(span(1, 2))}, 0)[journalHeadBytes:][:journalFixedBytes+3])
	f.Fuzz(func(t *testing.T, data []byte) {
		c, _, _ := parseJournal(data, 9)
		_ = c.apply(data, 9) // as a body too, past the checksum; a refusal changes nothing
		again, rest, err := parseJournal(appendEntry(nil, 9, c, 0), 9)
		if err != nil || len(rest) > 0 || again.marks.Head != c.marks.Head || !slices.Equal(again.marks.Boundaries, c.marks.Boundaries) || !slices.Equal(again.released, c.released) {
			t.Errorf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

// BenchmarkSpill writes groups of 7.5 KB records to the disk, each with its sync.
func BenchmarkSpill(b *testing.B) {
	const events, recordBytes = 2000, 7500
	memory, err := NewMemory(256 << 20)
	if err != nil {
		b.Fatal(err)
	}
	h, err := Open(Config{Dir: b.TempDir(), Start: time.Now().Add(-time.Hour), Block: time.Hour, Buffer: 40 * time.Millisecond, SpillBytes: 1 << 40, Memory: memory})
	if err != nil {
		b.Fatal(err)
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory.bytes)
	b.SetBytes(events * recordBytes)
	w, next := h.NewWriter(), uint64(0)
	for err = h.Mark(0, 0); err == nil && b.Loop(); next += events {
		for id := next; id < next+events; id++ {
			w.Add(id, int64(id), w.Space(recordBytes)[:recordBytes])
		}
		err = h.Mark(int64(next+events), next+events, w)
		for memory.Fill() > 0.1 && h.SpillFill() < 1 {
			time.Sleep(100 * time.Microsecond)
		}
	}
	if err = errors.Join(err, h.Remove(), memory.Close()); err != nil {
		b.Fatal(err)
	}
}
