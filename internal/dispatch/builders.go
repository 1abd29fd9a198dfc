package dispatch

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
)

const (
	// doubtedWeight is that of a builder that is new, has been silent or has dropped a slice.
	// It gets the beam's slices only when all the others have two to build.
	doubtedWeight = timing.Depth
	// A builder is named as slow when its attempts that take slowFactor times the usual, and half of
	// Timing.Patience, have lately outnumbered the others by slowAttempts.
	slowFactor, slowAttempts = 4, 3
	// latestFinish is the most usual attempts' time that a slice may be expected to take, counting those ahead of it.
	// That is twice a busy builder's. A slice that took longer would be late, so a builder that is so slow gets only trials.
	latestFinish = 2 * timing.Depth
	// A slow builder's next trial is put off by restPerExcess times what it took over the typical, up to mostRest.
	restPerExcess = 20
	mostRest      = 5 * time.Second
	// unsureRest is the most while the site is short. Half of it is the most while it is open whether the builder is to be named.
	unsureRest = time.Second
	// After an attempt of glaringFactor times the expected, a builder's trials are hurried for hurryFor. That names it soon. It also
	// covers the time for which the monitor then waits, so a builder that recovers meanwhile raises no alarm.
	glaringFactor, hurryFor = 2 * slowFactor, 2500 * time.Millisecond
	// Trials use the readouts and the stores, so they are hurried only while those are less busy than roomyBelow.
	roomyBelow = 0.5
)

// Builder is the dispatcher's record of one connection to a builder.
type Builder struct {
	// Name is the farm node's.
	Name string

	sliceBytes  int
	credit      int
	open        int           // attempts that have no result yet
	heard       time.Duration // its last word, or the end of its last idle time
	given       time.Duration // its last attempt
	silent      bool          // until its next word
	pings       bool          // it has been idle for long enough to ping
	quiet       bool          // it is idle, and has stopped pinging
	crawls      bool          // it is fetching far more slowly than the others
	bytesPerS   float64       // the speed at which it is fetching, or 0 if that is not known
	suspensions int
	gone        bool
	spared      bool
	kept        map[uint64]*attempt // those that it has handed over, by its own numbers

	refused    []string // the menus that it cannot run
	behindBeam bool     // the live beam has one of them

	pace float64 // what its recent attempts took, in usual ones; 0 while it has to prove itself
	// weight is its pace, rounded and at least 1. So builders of about the same
	// speed take turns, which matters because a machine that is never idle slows down.
	weight  int
	trialAt time.Duration
	slow    int  // its recent slow attempts, less the others
	listed  bool // in farm.doubted
	place   int  // in the ranking

	hurriedUntil time.Duration // see hurryFor
}

func (b *Builder) free() int {
	if b.silent || b.suspensions > 0 {
		return 0
	}
	return max(0, b.credit-b.open)
}

// finish is when one more slice would be done, in typical attempts.
func (b *Builder) finish() int {
	if b.free() == 0 {
		return 1 << 30
	} else if b.quiet {
		return max(b.weight, doubtedWeight+1) * (b.open + 1)
	}
	return b.weight * (max(0, timing.Depth-b.free()) + 1)
}

// ranking is a heap of builders: by expected finish, then with a spared one last, and then by who has waited longest.
type ranking []*Builder

func (q ranking) Len() int { return len(q) }

func (q ranking) Less(i, j int) bool {
	if a, b := q[i].finish(), q[j].finish(); a != b {
		return a < b
	}
	if q[i].spared != q[j].spared {
		return q[j].spared
	}
	return q[i].given < q[j].given
}

func (q ranking) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *ranking) Push(x any) {
	b := x.(*Builder)
	b.place = len(*q)
	*q = append(*q, b)
}

func (q *ranking) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// farm is the builders that are connected.
type farm struct {
	ranking   ranking
	doubted   []*Builder    // those of weight over 1, in the order of their turns for a trial
	suspended []suspension  // oldest first
	aside     []*Builder    // those that can build nothing that is queued, during Assign
	lightest  int           // the least weight of those that are present
	heard     time.Duration // the last report from any of them
	pingAfter time.Duration // as timing.PingAfter
	// took and events are the means of the sound builders' own times and of their slices' sizes.
	took   time.Duration
	events float64
}

// suspension keeps a builder from work for a while. One that fails at once
// always has credit, and would be given the same slice for ever.
type suspension struct {
	builder *Builder
	until   time.Duration
}

// Join adds a builder. It gets work once it has reported credit. One that
// joins a farm which is at work proves its links on copies of slices first.
func (d *Dispatcher) Join(name string, sliceBytes int) *Builder {
	b := &Builder{Name: name, sliceBytes: sliceBytes, weight: 1}
	heap.Push(&d.builders.ranking, b)
	if d.planner.Typical() > 0 {
		d.builders.doubt(b, 0)
	}
	return b
}

// Spare has a builder get a slice only when no other would finish it as soon. Building delays a dispatcher in the
// same process, and one that is delayed for long is replaced.
func (d *Dispatcher) Spare(b *Builder) {
	b.spared = true
	d.builders.reorder(b)
}

// Leave removes a builder whose connection broke, and takes its slices back.
func (d *Dispatcher) Leave(b *Builder) {
	b.gone = true
	heap.Remove(&d.builders.ranking, b.place)
	for _, a := range d.order {
		if a.builder == b && !a.ended {
			d.end(a)
		}
	}
}

// weigh takes a builder's own time for an attempt, and the usual time for so much work. An attempt that was cut short can
// show that its builder is slow, but not that it is quick. A new sample has weight ½, because
// machines slow down abruptly. A trial replaces the average, because they recover abruptly too.
func (d *Dispatcher) weigh(now time.Duration, a *attempt, own, usual time.Duration, finished bool) {
	b := a.builder
	counted := b.slow
	if glaring := d.countSlow(a, own, usual, finished); glaring && counted < slowAttempts {
		b.hurriedUntil = now + hurryFor
	}
	usual = max(usual, d.timing.Patience/4)
	pace := max(float64(own)/float64(usual), math.SmallestNonzeroFloat32)
	if a.silenced || !finished && (!a.takenBack || pace <= max(b.pace, 1.5)) {
		return
	}
	if b.pace = (cmp.Or(b.pace, pace) + pace) / 2; a.from == fromTrial {
		b.pace = pace
	}
	rest := min(time.Duration(restPerExcess*(b.pace-1)*float64(usual)), d.longestRest(now, b, b.slow != counted))
	d.builders.setWeight(b, max(1, int(b.pace+0.5)), now+rest)
}

// longestRest bounds the wait for a builder's next trial. A slow builder gets nothing but trials, so only they can name it.
func (d *Dispatcher) longestRest(now time.Duration, b *Builder, recounted bool) time.Duration {
	hurry := b.slow > 0 && now < b.hurriedUntil && d.planner.SharedBusy() < roomyBelow
	switch undecided := b.slow > 0 && b.slow < slowAttempts; {
	case hurry && undecided:
		return d.timing.Patience / 2
	case hurry, undecided && recounted:
		return unsureRest / 2
	case d.planner.Short():
		return unsureRest
	}
	return mostRest
}

// countSlow counts an attempt for or against naming its builder. It is compared with what the sound builders have lately
// taken, in proportion if its slice is larger than theirs. The planner's usual time serves only to begin with: it follows a mean of
// ratios, which one stall of a tiny slice multiplies, and so a limping builder would raise its own mark.
// Only an attempt of about the expected time speaks for a builder.
func (d *Dispatcher) countSlow(a *attempt, own, usual time.Duration, finished bool) (glaring bool) {
	b, f, events := a.builder, &d.builders, max(float64(a.slice.Len()), 1)
	if f.took == 0 {
		f.took, f.events = usual, events
	}
	switch expected := time.Duration(float64(f.took) * max(events/f.events, 1)); {
	case expected == 0: // there is nothing to compare it with yet
	case own >= max(slowFactor*expected, d.timing.Patience/2):
		b.slow, glaring = min(b.slow+1, 2*slowAttempts), own >= glaringFactor*expected
	case finished && own < max(slowFactor/2*expected, d.timing.Patience/2):
		b.slow = max(b.slow-1, 0)
	}
	if finished && b.weight == 1 {
		f.took, f.events = f.took+(own-f.took)/16, f.events+(events-f.events)/16
	}
	return glaring
}

// survey returns how many builders are there for the beam, counting those that wait for their stores.
func (f *farm) survey() (present float64) {
	f.lightest = math.MaxInt32
	for _, b := range f.ranking {
		if !b.silent && !b.behindBeam && b.credit > 0 {
			f.lightest = min(f.lightest, b.weight)
		}
	}
	for _, b := range f.ranking {
		if !b.silent && !b.behindBeam && (b.credit > 0 || b.open > 0) && b.weight <= latestFinish*f.lightest {
			present++
		}
	}
	return present
}

// Slow names the builders that keep taking several times as long as the others.
func (d *Dispatcher) Slow() (names []string) {
	for _, b := range d.builders.ranking {
		if b.slow >= slowAttempts {
			names = append(names, b.Name)
		}
	}
	return names
}

// doubt forgets what a builder has shown so far. One that fails again before it has proved itself gets only trials.
func (f *farm) doubt(b *Builder, now time.Duration) {
	if b.pace == 0 && b.weight > 1 {
		f.setWeight(b, latestFinish+1, now+unsureRest/2)
		return
	}
	b.pace = 0
	f.setWeight(b, doubtedWeight, now)
}

func (f *farm) setWeight(b *Builder, weight int, trialAt time.Duration) {
	b.weight, b.trialAt = weight, trialAt
	if weight > 1 && !b.listed {
		b.listed, f.doubted = true, append(f.doubted, b)
	}
	f.reorder(b)
}

// dueForTrial gives the next doubted builder its turn, and returns it if it is idle and rested.
func (f *farm) dueForTrial(now time.Duration) *Builder {
	if len(f.doubted) == 0 {
		return nil
	}
	b := f.doubted[0]
	f.doubted = f.doubted[1:]
	if b.listed = b.weight > 1 && !b.gone; !b.listed {
		return nil
	}
	if f.doubted = append(f.doubted, b); b.open > 0 || b.free() == 0 || now < b.trialAt {
		return nil
	}
	return b
}

// first is the builder that is expected to finish a slice first. It is nil if none has credit, or if waiting for a better one is quicker.
func (f *farm) first() *Builder {
	if len(f.ranking) == 0 || f.ranking[0].free() == 0 || f.lightest > 0 && len(f.aside) == 0 && f.ranking[0].finish() > latestFinish*f.lightest {
		return nil
	}
	return f.ranking[0]
}

// quickest is the builder with the best pace among those that rank with the first. It prefers those that have spoken
// since a given time: any other may have gone with the one whose slice it would get.
func (f *farm) quickest(since time.Duration) *Builder {
	best := f.ranking[0]
	for _, b := range f.ranking {
		switch alive := b.heard >= since; {
		case b.finish() != best.finish() || b.pace == 0 && !b.pings || b.spared && !best.spared:
		case alive != (best.heard >= since):
			if alive {
				best = b
			}
		case b.pace > 0 && (best.pace == 0 || b.pace < best.pace):
			best = b
		}
	}
	return best
}

func (f *farm) suspend(b *Builder, until time.Duration) {
	b.suspensions++
	f.suspended = append(f.suspended, suspension{b, until})
	f.reorder(b)
}

// wake ends the suspensions that are over, and follows the idle builders' pings.
func (f *farm) wake(now time.Duration) {
	f.noteQuiet()
	for ; len(f.suspended) > 0 && f.suspended[0].until <= now; f.suspended = f.suspended[1:] {
		b := f.suspended[0].builder
		b.suspensions--
		f.reorder(b)
	}
}

// reorder moves b to its place after a change of its credit, load or weight.
func (f *farm) reorder(b *Builder) {
	if !b.gone {
		heap.Fix(&f.ranking, b.place)
	}
}
