package segfiles

import (
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestArchiveThatFillsTheDiskIsForeseenAFillAhead(t *testing.T) {
	const perMinute = 600 << 20 // a terabyte lasts 29 hours
	memory := disktest.New()
	s := open(t, memory, 4<<30)
	start, free := time.Now(), int64(1<<40)
	var warned, full time.Duration
	for at := time.Duration(0); full == 0; at += time.Minute {
		memory.SetFree(free)
		s.measureDisk()
		switch h := s.Health(start.Add(at)); {
		case h.Full:
			full = at
		case h.Filling && warned == 0:
			if warned = at; h.GrowthPerS != perMinute/60 || h.FullInS < 11.9*3600 {
				t.Errorf("at the warning: %+v", h)
			}
		case !h.Filling && warned > 0:
			t.Fatalf("the warning ended at %v", at)
		}
		s.room.count(segment.Archive, false, perMinute)
		free = max(0, free-perMinute)
	}
	if ahead := full - warned; (ahead - warnAhead).Abs() > 2*time.Minute {
		t.Errorf("warned %v ahead", ahead)
	}
}

func TestRefusedWritesShowAsFullOrFailingUntilTheyPass(t *testing.T) {
	for cause, full := range map[error]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EFBIG: true, syscall.EROFS: false, syscall.EIO: false} {
		memory := disktest.New()
		s := open(t, memory, 1<<30)
		memory.SetHook(func(disktest.Op) error { return cause })
		_, _ = s.Create(segment.Buffer, 1, Live)
		later := time.Now().Add(time.Hour)
		if h := s.Health(later); h.Full != full || h.Failing == full {
			t.Errorf("%v: %+v", cause, h)
		}
		memory.SetHook(nil)
		if err, h := s.Tend(), s.Health(later.Add(refusalShown)); err != nil || h.Full || h.Failing {
			t.Errorf("after %v: %+v, %v", cause, h, err)
		}
	}
}

func TestParcelsAroundABadSectorOfAnOpenSegmentAreSalvaged(t *testing.T) {
	memory := disktest.New()
	d, err := open(t, memory, 1<<30).Create(segment.Buffer, 1, Live)
	if err != nil {
		t.Fatal(err)
	}
	for n := range uint64(3) {
		_, _ = d.Write(records(n, 10)) // a failure shows at Sync
	}
	if err := d.Sync(); err != nil {
		t.Fatal(err)
	}
	memory.Spoil(d.path, d.Committed()/2, syscall.EIO)
	s, err := Open(d.files.Config)
	if err != nil {
		t.Fatal(err)
	}
	for range readTries + 1 {
		err = s.Tend()
	}
	if err != nil || len(s.List()) != 1 || len(s.Observer.(*news).open) > 0 || s.Observer.(*news).losses != 1 || s.Metrics.Counter("damaged_segments").Value() != 1 {
		t.Fatalf("sealed %v: %v", s.List(), err)
	}
	want := segment.NewBuilder(segment.Buffer, 0)
	_, _ = want.Feed(append(records(0, 10), records(2, 10)...))
	if got := s.List()[0].Bytes; got != want.ID().Bytes {
		t.Errorf("kept %d bytes, and the first and last parcels make %d", got, want.ID().Bytes)
	}
}

func TestAFailedWriteOfAnyFileMakesTheDiskFaulty(t *testing.T) {
	for cause, faulty := range map[error]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EEXIST: false} {
		memory := disktest.New()
		s := open(t, memory, 1<<30)
		memory.SetHook(func(disktest.Op) error { return cause })
		if err := s.SetScrubBookmark(1); err == nil || s.Room().Faulty != faulty {
			t.Errorf("%v: the write gave %v, and the room is %+v", cause, err, s.Room())
		}
	}
}

func TestADiskThatTakesSegmentsStaysSoundThoughAnotherFileKeepsFailing(t *testing.T) {
	memory := disktest.New()
	s := open(t, memory, 1<<30)
	refuse := func(disktest.Op) error { return syscall.EIO }
	for try := range 3 {
		memory.SetHook(refuse)
		if err := s.SetScrubBookmark(1); err == nil || s.room.isFailing() != (try == 0) {
			t.Fatalf("write %d gave %v, and the room is %+v", try, err, s.Room())
		}
		memory.SetHook(nil)
		if err := s.Tend(); err != nil || s.room.isFailing() {
			t.Fatalf("the disk takes a segment, and yet gives %v and %+v", err, s.Room())
		}
	}
	memory.SetHook(refuse)
	if s.SetScrubBookmark(1) == nil || s.Tend() == nil || !s.room.isFailing() {
		t.Errorf("the whole disk has failed, and the room is %+v", s.Room())
	}
}
