package ledger

import (
	"testing"
	"time"
)

func TestALeaderWhoseClockIsAheadLetsNoBlockFallBackEarly(t *testing.T) {
	for _, ends := range []bool{false, true} {
		r := newGateRig(t, waitFor(time.Minute))
		r.pass(3 * time.Second)
		r.parkBlocks(2, 1, false)
		r.elect()
		f := r.fills.Get(1)
		f.Started = f.Started.Add(-time.Hour) // as a leader dates it whose clock is an hour ahead
		if r.work(time.Second); ends {
			r.end(2)
		}
		r.work(50 * time.Second)
		if len(r.used) > 0 {
			t.Errorf("within the minute, blocks were decided with %v", r.used)
		}
		r.work(15 * time.Second)
		r.wantUsed("-! -!")
	}
}

func TestAWaitGoesOnAcrossAnElectionOnceTheMarksAreHeard(t *testing.T) {
	r := newGateRig(t, waitFor(time.Minute))
	start := r.fills.Get(1).Started
	r.parkBlocks(2, 1, false)
	r.work(50 * time.Second)
	r.elect()
	r.pass(time.Second)
	report := frontAt(r.clock.Sub(start), 0, 0)
	report.Fill = 1
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
	r.work(15 * time.Second)
	r.wantUsed("-! -!")
}
