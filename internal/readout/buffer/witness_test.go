package buffer

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestAfterAPowerCutNothingThatFeedersMayHaveDroppedIsCalledLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := disktest.New()
		r := newRig(t, 1<<20, func(c *Config) { c.Disk = memory })
		for range 12 {
			r.beam(70 * time.Millisecond)
			r.Release(set(0, r.next))
			told, config := r.ReleasedBelow(), r.config
			config.Disk = memory.PowerCut(rand.New(rand.NewPCG(1, 1)))
			if remembered := openRig(t, config, 1<<20).Released(); told > 0 && !remembered.Covers(span(0, told)) {
				t.Fatalf("feeders were told of the IDs below %d, and the restarted readout knows of %v", told, remembered)
			}
		}
		r.SaveSoon()
		synctest.Wait()
		if r.ReleasedBelow() != r.next {
			t.Errorf("once the journal is saved, feeders are told %d, want %d", r.ReleasedBelow(), r.next)
		}
	})
}

func TestADiskThatFailsOrHangsHoldsUpNeitherMemoryNorFeeders(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory := disktest.New()
			r := newRig(t, 1<<20, func(c *Config) { c.Disk = memory })
			r.beam(100 * time.Millisecond)
			mended := make(chan struct{})
			memory.SetHook(func(disktest.Op) error {
				if hangs {
					<-mended
				}
				return syscall.EIO
			})
			r.Release(set(0, r.next))
			if _, err := r.tryRead(t.Context(), span(0, 1), nil); r.usedBytes() > 0 || !errors.Is(err, ErrReleased) {
				t.Errorf("%d bytes are in use, and a read gives %v", r.usedBytes(), err)
			}
			time.Sleep(journalPeriod + witnessPatience)
			if r.ReleasedBelow() != r.next {
				t.Errorf("with a disk that hangs: %v, feeders are told %d, want %d", hangs, r.ReleasedBelow(), r.next)
			}
			memory.SetHook(func(disktest.Op) error { return nil })
			close(mended)
		})
	}
}

func TestAReadoutWithASickDiskLeavesTheOthersTimeToBearWitness(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, mended := disktest.New(), make(chan struct{})
			r := newRig(t, 1<<20, func(c *Config) { c.Disk = memory })
			memory.SetHook(func(disktest.Op) error {
				if hangs {
					<-mended
				}
				return syscall.EIO
			})
			var released []uint64 // at each tenth of a second
			for step := range 30 {
				r.beam(100 * time.Millisecond)
				r.Release(set(0, r.next))
				r.SaveSoon()
				synctest.Wait()
				released = append(released, r.next)
				if told := r.ReleasedBelow(); step >= 10 && (told > released[step-6] || told < released[step-10]) {
					t.Errorf("with a disk that hangs: %v, feeders are told %d after the releases %v", hangs, told, released)
					break
				}
			}
			memory.SetHook(func(disktest.Op) error { return nil })
			close(mended)
		})
	}
}
