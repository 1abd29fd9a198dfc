// Package strain measures how little processor time a process has to spare.
package strain

import (
	"context"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// The meter wakes once in each period, and a reading covers that number of wakings.
	period, wakings = 130 * time.Millisecond, 4
	// If the meter wakes more than lateBy after it was due, the process was not allowed to run.
	lateBy = 5 * time.Millisecond
)

// Meter holds the latest reading. The zero value shows no strain.
type Meter struct {
	busy   atomic.Uint64 // the bits of a float64
	heldUp atomic.Bool
}

// Read returns the share of their time in which the processors that this process may
// use have lately been busy, and whether the process was held up each time that it was due to run.
func (m *Meter) Read() (busy float64, heldUp bool) {
	return math.Float64frombits(m.busy.Load()), m.heldUp.Load()
}

// Run takes readings until ctx ends.
func (m *Meter) Run(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var r readings
	for turn, began := 0, time.Now(); pace.Sleep(ctx, period); turn, began = turn+1, time.Now() {
		if r.woke(time.Since(began) - period); turn%wakings == 0 {
			var allowed unix.CPUSet
			if err := unix.SchedGetaffinity(0, &allowed); err != nil {
				return err
			}
			stat, err := proc.Stat()
			if err != nil {
				return err
			}
			r.counted(stat.CPU, &allowed)
		}
		m.busy.Store(math.Float64bits(r.busyShare))
		m.heldUp.Store(r.heldUp())
	}
	return nil
}

// readings is the arithmetic of a Meter.
type readings struct {
	late       uint8   // a bit for each recent waking
	spare, all float64 // seconds since the machine started
	busyShare  float64
}

func (r *readings) woke(after time.Duration) {
	if r.late = r.late << 1 & (1<<wakings - 1); after > lateBy {
		r.late |= 1
	}
}

// counted records the kernel's time counters for each processor. Time spent on niced processes counts as spare, because
// they would give way.
func (r *readings) counted(cpus map[int64]procfs.CPUStat, allowed *unix.CPUSet) {
	var spare, all float64
	for number, c := range cpus {
		if allowed.IsSet(int(number)) {
			idle := c.Idle + c.Iowait + c.Nice
			spare, all = spare+idle, all+idle+c.User+c.System+c.IRQ+c.SoftIRQ+c.Steal
		}
	}
	if r.all > 0 && all > r.all {
		r.busyShare = min(max(1-(spare-r.spare)/(all-r.all), 0), 1)
	}
	r.spare, r.all = spare, all
}

func (r *readings) heldUp() bool { return bits.OnesCount8(r.late) == wakings }
