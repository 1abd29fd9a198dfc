package buffer

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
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

func TestAClosedBufferLeavesNoFillInTheGauges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20)
		r.beam(2 * time.Second)
		for _, closed := range []bool{false, true} {
			if closed {
				must(t, r.Close())
			}
			for _, name := range []string{"oldest_age_ms", "memory_fill", "spill_fill"} {
				if value := r.config.Metrics.Gauge(name).Value(); (value == 0) != closed {
					t.Errorf("closed %v: %s is %v", closed, name, value)
				}
			}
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
		broken := disktest.New()
		broken.SetHook(func(disktest.Op) error { return syscall.ENOSPC })
		r := newRig(t, 256<<10, func(c *Config) { c.Disk = broken })
		r.beam(time.Second)
		if c := r.read(0, 1000); len(c.lost) > 0 || !c.held.Covers(span(0, 200)) || c.overflow.Len() != r.count("dead_time_events") || c.overflow.Len() < 700 || r.SpillFill() != 1 {
			t.Fatalf("spill fill %v: %+v", r.SpillFill(), c)
		}
		broken.SetHook(nil)
		r.beam(time.Second)
		r.wantHeld(0, 200)
		r.wantHeld(1100, 2000)
		must(t, r.Close())
	})
}

func TestTheSpillTakesOnlyWhatTheDiskCanSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spare = 2 << 20
		dir := t.TempDir()
		used := func() (bytes int64) {
			files, _ := filepath.Glob(filepath.Join(dir, "*", "*.spill"))
			for _, file := range files {
				if info, err := os.Stat(file); err == nil {
					bytes += info.Size()
				}
			}
			return bytes
		}
		r := newRig(t, 256<<10, func(c *Config) { c.Disk, c.Spare = disk.Folder(dir), func() int64 { return max(0, spare-used()) } })
		if r.beam(time.Second); r.SpillFill() < 0.25 {
			t.Errorf("with %d of %d bytes used, the fill is %v", used(), spare, r.SpillFill())
		}
		if r.beam(5 * time.Second); used() < spare/2 || used() > spare+disk.BlockBytes || r.SpillFill() != 1 {
			t.Errorf("the spill has %d bytes, and a fill of %v", used(), r.SpillFill())
		}
		must(t, r.Close())
	})
}

func TestARestartTakesAgainWhatTheSpillFailedToSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken := disktest.New()
		broken.SetHook(func(op disktest.Op) error { return map[disktest.Op]error{disktest.Sync: syscall.EIO}[op] })
		old := newRig(t, 4<<20, func(c *Config) { c.Disk = broken })
		old.beam(1200 * time.Millisecond)
		_ = old.Close() // its journal fails too
		broken.SetHook(nil)
		r := openRig(t, old.config, 4<<20)
		if lacking := r.index.Lacking(span(0, 1200)); !slices.Equal(lacking, set(0, 1200)) {
			t.Errorf("all but %v count as spilled", lacking)
		}
	})
}

func TestARestartTakesAgainWhatAPowerCutTore(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			memory, cut := disktest.New(), make(chan *disktest.Memory, 1)
			memory.SetHook(func(op disktest.Op) error {
				if _, err := memory.Open(spillPath(fmt.Sprintf("run-9-%d", start.UnixMilli()), 1), disk.Cache); op == disktest.Sync && err == nil && len(cut) == 0 {
					cut <- memory.PowerCut(rand.New(rand.NewPCG(seed, 0)))
				}
				return nil
			})
			old := newRig(t, 4<<20, func(c *Config) { c.Disk, c.Start = memory, start })
			old.beam(1300 * time.Millisecond)
			c := old.config
			c.Disk = <-cut
			r := openRig(t, c, 4<<20)
			head, _ := r.Head()
			for r.next = head.NextID; r.next < 1000; {
				must(t, r.write(10))
			}
			r.wantHeld(0, 1000)
		})
	}
}

// Whatever fails, and whenever the power goes, an event that has left memory is on the disk.
func TestWhatWasSpilledSurvivesAFailingDiskAndAPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			random, flaky := rand.New(rand.NewPCG(seed, 0)), disktest.New()
			flaky.SetHook(func(disktest.Op) error {
				mu.Lock()
				defer mu.Unlock()
				return map[bool]error{true: syscall.EIO}[random.IntN(8) == 0]
			})
			old := newRig(t, 4<<20, func(c *Config) { c.Disk = flaky })
			old.beam(time.Duration(150+7*seed) * 10 * time.Millisecond)
			synctest.Wait()
			spilled, _, _ := old.Oldest()
			c := old.config
			c.Disk = flaky.PowerCut(rand.New(rand.NewPCG(seed, 1)))
			r := openRig(t, c, 4<<20)
			head, _ := r.Head()
			for block := int64(len(r.Boundaries(0))); block <= 3; block++ {
				must(t, r.Mark(block*1e9, uint64(block)*1000, nil, nil))
			}
			if r.wantHeld(0, spilled); spilled == 0 || head.NextID > old.next {
				t.Errorf("seed %d: %d events spilled, head %+v", seed, spilled, head)
			}
		})
	}
}

// crash starts a second buffer on a copy of the files as they are now, after harm.
func (r *rig) crash(harm func(dir string)) *rig {
	synctest.Wait()
	c := r.config
	dir := r.TempDir()
	c.Disk = disk.Uncached{Folder: disk.Folder(dir)}
	must(r.T, os.CopyFS(dir, os.DirFS(filepath.Dir(r.folder()))))
	harm(filepath.Join(dir, r.dir))
	return openRig(r.T, c, int64(r.memory.Size()))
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
		// The head waits before the first event that died with the memory, for a feeder to send it again.
		if head, _ := r.Head(); head.NextID != 2000 || !slices.Equal(r.Boundaries(0), []uint64{0, 1000, 2000}) {
			t.Fatalf("head %+v, boundaries %v", head, r.Boundaries(0))
		}
		r.next = 2900
		must(t, r.write(100))
		r.next = 3300
		must(t, r.write(100))
		if c := r.read(500, 3400); !c.held.Covers(span(500, 2040)) || !c.lost.Covers(span(2120, 2900)) || !c.held.Covers(span(2900, 3000)) || !c.lost.Covers(span(3000, 3300)) || !c.held.Covers(span(3300, 3400)) {
			t.Errorf("after the restart: %+v", c)
		}
		if _, err := r.tryRead(t.Context(), span(499, 500), nil); !errors.Is(err, ErrReleased) {
			t.Errorf("a released event gave %v", err)
		}
		r.End()
		again := r.crash(func(string) {})
		if _, ended := again.Resumed(); !ended {
			t.Error("the end was forgotten")
		}
		again.End() // with no feeder, it ends where it had
		if head, _ := again.Head(); !head.Ended || !slices.Equal(again.Boundaries(3), []uint64{3000, 3400}) {
			t.Errorf("head %+v after the end", head)
		}
	})
}

func TestASpillAheadOfTheJournalIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20)
		old.beam(2 * time.Second)
		r := old.crash(func(dir string) { must(t, os.Remove(filepath.Join(dir, journalName))) })
		must(t, r.Mark(0, 0, nil, nil))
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
			edit(t, spillPath(old.folder(), 1), harm)
			restarted.End()
			for _, r := range []*rig{old, restarted} {
				if c := r.read(0, 1000); len(c.lost) != 1 || c.lost.Len() > 20 || len(c.overflow) > 0 {
					t.Errorf("%s: %+v", name, c)
				}
			}
		})
	}
}

func TestAHoleInTheSpillIsFilledByWhatIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20)
		old.beam(time.Second)
		time.Sleep(2 * time.Second)
		r := old.crash(func(dir string) { edit(t, spillPath(dir, 1), func(b []byte) []byte { b[17] ^= 1; return b }) })
		if head, _ := r.Head(); head.NextID != 0 {
			t.Fatalf("the head is %+v, past an event that the spill lacks", head)
		}
		must(t, r.write(1000))
		must(t, r.write(100))
		r.wantHeld(0, 1100)
		time.Sleep(time.Second)
		if r.wantHeld(0, 1100); r.usedBytes() > 0 {
			t.Errorf("%d bytes were not spilled", r.usedBytes())
		}
		r.crash(func(string) {}).wantHeld(0, 1000)
	})
}

func TestATornJournalGivesAnEarlierState(t *testing.T) {
	dir := t.TempDir()
	j := journal{disk: disk.Folder(dir), dir: ".", fill: 9}
	defer j.close()
	c := checkpoint{marks: eventindex.Marks{Block: 10}}
	var sizes []int
	for i := range uint64(4) {
		c.marks.Mark(int64(10*i), 100*i)
		c.released = set(0, i+1)
		must(t, j.save(c))
		sizes = append(sizes, int(j.size)-disk.BlockBytes+len(appendEntry(nil, 9, c, int(i))))
	}
	data, err := os.ReadFile(filepath.Join(dir, journalName))
	must(t, err)
	for cut := range len(data) + 1 {
		whole, _ := slices.BinarySearch(sizes, cut+1)
		got, _, err := parseJournal(append(data[:cut:cut], 0xFF, 0xFF), 9)
		if err != nil || !slices.Equal(got.marks.Boundaries, c.marks.Boundaries[:whole]) || got.released.Len() != uint64(whole) {
			t.Fatalf("cut at %d: %+v, %v", cut, got, err)
		}
	}
	j.rewritten = -journalSlackBytes
	c.marks.End()
	must(t, j.save(c))
	data, err = os.ReadFile(filepath.Join(dir, journalName))
	must(t, err)
	if !bytes.Equal(data, pad(appendEntry(nil, 9, c, 0), disk.BlockBytes)) {
		t.Error("a long journal was not written afresh")
	}
}

const golden = "testdata/v2"

func TestGoldenFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		if *update {
			must(t, r.write(4))
			r.Release(set(0, 1))
			time.Sleep(2 * time.Second)
			r.End()
			synctest.Wait()
			must(t, os.CopyFS(golden, os.DirFS(r.folder())))
		}
		for _, version := range []string{"testdata/v1", golden} {
			r := r.crash(func(dir string) {
				must(t, os.RemoveAll(dir))
				must(t, os.CopyFS(dir, os.DirFS(version)))
			})
			r.wantHeld(1, 4)
			if head, _ := r.Head(); head != (Head{NextID: 4, BeamNs: 4e6, Filled: 4, Started: true, Ended: true}) || !slices.Equal(r.Released(), set(0, 1)) {
				t.Errorf("%s: head %+v, released %v", version, head, r.Released())
			}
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
		file, err := disktest.New().Create("spill")
		must(t, err)
		_, err = file.WriteAt(append(disk.Aligned(len(data) + 1)[:0], pad(data, disk.BlockBytes)...), 0)
		must(t, err)
		batches, _ := scanSpill(file, int64(len(data)), 9, 1)
		for _, b := range batches {
			part, err := parseSpillRecord(data[b.Place.At:][:b.Place.Bytes], 9, b.Range)
			if err != nil {
				continue
			}
			if end := part.Offsets[b.Len()]; !slices.IsSorted(part.Offsets) || int(end) > len(part.Data) {
				t.Errorf("records up to %d of %d bytes", end, len(part.Data))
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

func TestAPieceReadsOnlyItsShareOfTheSpill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20)
		r.beam(8 * time.Second)
		all := span(3, 6000)
		part := r.Leading(ids.Of(all), 100<<10).Span()
		if part.First != all.First || part.Len() < 100 || part.Len() > 2000 || r.Leading(ids.Of(all), 1).Span().Empty() || r.Leading(ids.Of(all), 0).Span() != all {
			t.Errorf("100 KiB of %v, at 1 KB each, are said to need %v", all, part)
		}
		r.wantHeld(part.First, part.End)
	})
}

func TestAReadoutWithNoSpillDoesNotReportAFullOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20, func(c *Config) { c.SpillBytes = 0 })
		r.beam(2 * time.Second)
		if shown := r.config.Metrics.Gauge("spill_fill").Value(); shown != 0 || r.SpillFill() != 1 {
			t.Errorf("the crew is shown a fill of %v, and the dispatcher is told %v", shown, r.SpillFill())
		}
	})
}

func TestWithNoSpillLateEventsAreCheckedSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20, func(c *Config) { c.SpillBytes = 0 })
		r.beam(1500 * time.Millisecond)
		checks := 0
		for end := time.Now().Add(time.Second); time.Now().Before(end); checks++ {
			time.Sleep((&spiller{Buffer: r.Buffer}).untilCheck())
		}
		if checks > 4 {
			t.Errorf("it checks %d times a second", checks)
		}
	})
}
