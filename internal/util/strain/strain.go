// Package strain measures how little processor time a process has to spare.
package strain

import (
	"context"
	"math"
	"math/bits"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// Unless it rests, the meter wakes once in each period, and a reading covers that number of wakings.
	period, wakings = 130 * time.Millisecond, 4
	// After a late waking it looks again sooner, so that a starved readout is known before its spill begins.
	againAfter = 35 * time.Millisecond
	// If the meter wakes more than lateBy after it was due, the process was not allowed to run.
	lateBy = 5 * time.Millisecond
	// Processors that are in use for over this share of their time explain any late waking.
	busyAbove = 0.75
)

// Meter holds the latest reading.
type Meter struct {
	// NicedBusy means that niced processes do work that cannot wait. Otherwise their time counts as spare, because they would give way.
	NicedBusy bool

	rest   time.Duration
	alert  pace.WakeUp
	busy   atomic.Uint64 // the bits of a float64
	heldUp atomic.Bool
}

// NewMeter returns a meter that rests for so long between two readings, unless it is alerted or wakes late.
func NewMeter(rest time.Duration) *Meter { return &Meter{rest: rest, alert: pace.NewWakeUp()} }

// Alert says that the process's work is late, so that the next readings should be prompt.
func (m *Meter) Alert() { m.alert.Ask() }

// Read returns the share of their time in which the processors that this process may
// use have lately been busy, and whether the process was held up each time that it was due to run.
func (m *Meter) Read() (busy float64, heldUp bool) {
	return math.Float64frombits(m.busy.Load()), m.heldUp.Load()
}

// Run takes readings until ctx ends.
func (m *Meter) Run(ctx context.Context) error {
	var r readings
	var counted time.Time
	for prompt := 0; ; prompt-- {
		select {
		case <-m.alert:
			prompt = wakings
		default:
		}
		pause, resting := r.pause(m.rest, prompt > 0)
		var interrupt pace.WakeUp
		if resting {
			interrupt = m.alert
		}
		began := time.Now()
		if !pace.System.Wait(ctx, pause, interrupt) {
			return nil
		}
		late := time.Since(began) - pause
		if r.woke(late); late < 0 {
			m.Alert() // the wait has used up the alert
		}
		if time.Since(counted) >= wakings*period {
			counted = time.Now()
			var allowed unix.CPUSet
			if err := unix.SchedGetaffinity(0, &allowed); err != nil {
				return err
			}
			stat, err := os.ReadFile("/proc/stat")
			if err != nil {
				return err
			}
			r.counted(sumTimes(stat, &allowed, m.NicedBusy))
		}
		m.busy.Store(math.Float64bits(r.busyShare))
		m.heldUp.Store(r.heldUp())
	}
}

// readings is the arithmetic of a Meter.
type readings struct {
	late       uint8   // a bit for each recent waking
	spare, all float64 // clock ticks since the machine started
	busyShare  float64
}

// pause is the time until the next waking, and whether that is a rest, which an alert may end. A meter with a long rest
// is one of hundreds. If they all looked more often whenever their machine was busy, they would keep it so.
func (r *readings) pause(rest time.Duration, alerted bool) (pause time.Duration, resting bool) {
	switch late := r.late&1 != 0; {
	case !late && !alerted && rest > period:
		return rest, true
	case rest > wakings*period && r.busyShare > busyAbove:
		return wakings * period, false
	case late:
		return againAfter, false
	}
	return period, false
}

func (r *readings) woke(after time.Duration) {
	if r.late = r.late << 1 & (1<<wakings - 1); after > lateBy {
		r.late |= 1
	}
}

// counted records the kernel's time counters, as sumTimes returns them.
func (r *readings) counted(spare, all float64) {
	if r.all > 0 && all > r.all {
		r.busyShare = min(max(1-(spare-r.spare)/(all-r.all), 0), 1)
	}
	r.spare, r.all = spare, all
}

func (r *readings) heldUp() bool { return bits.OnesCount8(r.late) == wakings }
