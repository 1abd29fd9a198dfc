package fetch

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

// ran is the clock by which waits for readouts are timed. It stops while this process does not run. Otherwise a builder
// that is starved would charge each of its own pauses to the readout whose piece it had yet to read.
func (f *Fetcher) ran() time.Duration {
	now, stood := f.standstill.Read()
	return now.Sub(f.start) - stood
}

// ranAt is when the wait for the request began, by that clock. That is the time of its grant, unless all readouts were asked at
// once. Most pieces then wait for the builder, so a readout is waited for only once the job's other pieces have been read.
func (r *Request) ranAt() time.Duration {
	if r.job.busyUntil > 0 {
		return max(r.at-r.stood, r.job.busyUntil)
	}
	return r.at - r.stood
}

// excuseOthers takes the time that this request's piece can have kept the builder busy off the waits of its job's others.
// That time is bounded, or each slow readout's answer would hide the waits for the rest.
func (r *Request) excuseOthers(now time.Duration) {
	const mostForAPiece = time.Millisecond
	r.job.busyUntil = min(r.ranAt()+mostForAPiece, now)
}

// waited is how long the request has held up its job, by that clock.
func (r *Request) waited(now time.Duration) time.Duration {
	return r.job.waiting.Waited(now, now-r.ranAt(), r.slow)
}

// watchStandstill keeps that clock going whenever a readout may be waited for, until ctx ends.
func (f *Fetcher) watchStandstill(ctx context.Context) {
	for waiting := false; f.timing.Wait(ctx, pace.System, pace.StandstillPeriod, waiting); {
		f.standstill.Read()
		f.mu.Lock()
		waiting = len(f.jobs) > 0 || slices.ContainsFunc(f.sources, func(s *source) bool { return len(s.granted) > 0 })
		f.mu.Unlock()
	}
}

// waits records, for each readout, how long a job's grants waited for their answers.
type waits []struct {
	sum    time.Duration
	pieces int32
	// asked and landed are when the last of its pieces was granted and had come, by the window's clock.
	asked, landed time.Duration
}

func (w waits) add(readout int, waited time.Duration) {
	w[readout].sum += waited
	w[readout].pieces++
}

// Slowest returns the readout that the job has waited for most, and how much longer its pieces took than
// the others' did on average. A queue at this node's own port delays all pieces alike, so it does not count.
// Call it only between steps.
func (j *Job) Slowest() (readout int, waited time.Duration) {
	var (
		sum    time.Duration
		pieces int32
	)
	for _, w := range j.waits {
		sum, pieces = sum+w.sum, pieces+w.pieces
	}
	for i, w := range j.waits {
		others := (sum - w.sum) / time.Duration(max(pieces-w.pieces, 1))
		if excess := w.sum - time.Duration(w.pieces)*others; excess > waited {
			readout, waited = i, excess
		}
	}
	return readout, waited
}

// chargeUnanswered adds the grants that were still waiting when a job was cut short. The readout
// that holds jobs up until they are given up would otherwise be the one for which no wait is seen. A link that those grants clog is renewed.
func (f *Fetcher) chargeUnanswered(j *Job) {
	now := f.ran()
	for _, s := range f.sources {
		for i := range s.granted {
			if r := &s.granted[i]; r.job == j {
				j.waits.add(s.Index, r.waited(now))
			}
		}
		if s.renew != nil && s.clogged(now) {
			go s.renew()
			s.renew = nil
		}
	}
}

// read fills memory with a piece's bytes. A readout whose port is slow sends a frame at once and its bytes slowly, so the
// time beyond what copying them can take is a wait for that readout.
func (r *receiver) read(memory []byte) error {
	const slowestCopy = 5 * time.Nanosecond // for a byte
	began := r.ran()
	err := r.in.Fill(memory)
	r.trickled += max(r.ran()-began-time.Duration(len(memory))*slowestCopy, 0)
	return err
}

// chargeTrickle adds that wait to the job of a piece that has ended. The caller holds the lock.
func (r *receiver) chargeTrickle(asked *Request) {
	if j := asked.job; r.trickled > 0 && !j.step.over {
		j.waits[r.source.Index].sum += j.waiting.Waited(r.ran(), r.trickled, asked.slow)
	}
	r.trickled = 0
}
