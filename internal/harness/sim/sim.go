// Package sim runs a whole small site one step at a time, on a simulated clock,
// through faults that are drawn from a seed.
//
// The product's state machines are called directly, and its goroutines run as
// coroutines. This package has the networks, disks, clocks, boards and etcd that they
// run on, and carries the messages between readouts and builders. A checker that takes
// no part in the work watches the promises.
//
// One seed always gives the same schedule, so nothing here may read a real clock
// or depend on the order of a map.
package sim

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
)

const (
	readoutBuffer = 2 * time.Second
	// healWithin is how long the site has to finish once its last fault is over.
	healWithin = 2 * time.Minute
)

// Outcome is what a schedule came to.
type Outcome struct {
	// Digest covers the time and place of every step.
	Digest uint64
	// Seen counts the faults, and the rare paths that were taken, by name.
	Seen map[string]int

	losses losses
}

// family is a kind of drawn schedule.
type family string

const (
	ordinary      family = "ordinary"  // any faults, of which at most one rack's lose data at a time (faults.go)
	twoRacks      family = "two-racks" // stores in two racks lose data at once (tworacks.go)
	steppedClocks family = "clocks"    // an ordinary schedule of one fill, in which wall clocks are also set (wallclock.go)
)

// familyOf gives a seed its family, by the seed's last decimal digit.
func familyOf(seed uint64) family {
	switch seed % 10 {
	case 7:
		return steppedClocks
	case 8, 9:
		return twoRacks
	default:
		return ordinary
	}
}

// round is a further playing of the seeds that are multiples of every.
type round struct {
	name  family
	every uint64
	play  func(seed uint64, trace io.Writer) (Outcome, error)
}

var rounds = []round{
	{withBacklog, backlogEvery, playWithBacklog},
	{withUpkeep, upkeepEvery, playWithUpkeep},
	{withCalibration, calibrationEvery, playWithCalibration},
	{withPolicy, policyEvery, playWithPolicy},
	{withSummaries, summariesEvery, playWithSummaries},
}

// Run plays the schedule of a seed. Its error names the seed and the first
// promise that was broken. If trace is not nil, the story is written to it.
func Run(seed uint64, trace io.Writer) (Outcome, error) {
	outcome, err := playDrawn(seed, variant{}, trace)
	if err == nil && familyOf(seed) != twoRacks && outcome.comparable() {
		outcome.Seen["loss compared with a twin"]++
		err = compareWithTwin(seed, outcome.losses, trace)
	}
	if err == nil && seed%10 == 5 {
		err = playCounters(seed, outcome.Seen, trace)
	}
	for _, r := range rounds {
		if err == nil && seed%r.every == 0 {
			var again Outcome
			again, err = r.play(seed, trace)
			maps.Copy(outcome.Seen, again.Seen)
		}
	}
	return outcome, err
}

func playDrawn(seed uint64, v variant, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) { w.draw(v) })
}

// draw builds the site, and plans the faults and commands of the seed's family.
func (w *world) draw(v variant) {
	w.variant, w.noAftermath = v, v != variant{}
	w.extraBoard = w.fed && w.readoutCount > 1 && w.seed%2 == 0
	w.archiveCopies = 2 + int(w.seed/10%2) // a third copy would hide a mistake that costs the second
	switch w.family = familyOf(w.seed); w.family {
	case ordinary:
		w.build()
		w.drawFeederFaults()
		w.drawFaults()
	case twoRacks:
		w.noAftermath = true
		w.drawTwoRackSchedule()
	case steppedClocks:
		w.runs = 1
		w.build()
		w.drawFeederFaults()
		w.drawFaults()
		w.drawClockSteps()
	}
	w.drawCommands()
}

// play draws a site, which begin may change before it builds it and plans the faults.
func play(seed uint64, trace io.Writer, begin func(*world)) (outcome Outcome, err error) {
	w := &world{seed: seed, random: rand.New(rand.NewPCG(seed, siteStream)), trace: trace, menus: plainMenus, seen: map[string]int{}}
	defer func() {
		outcome = Outcome{Digest: w.digest, Seen: w.seen, losses: w.losses}
		if w.failure != nil {
			err = fmt.Errorf("seed %d: %w", seed, w.failure)
		}
	}()
	defer w.failOnPanic()
	w.drawShape()
	begin(w)
	w.logf("%+v", w.variant)
	w.delays = rand.New(rand.NewPCG(seed, delayStream+w.replay))
	w.random = w.delays
	for !w.finished && w.failure == nil {
		w.step()
	}
	for _, p := range w.processes {
		if !w.panicked { // which may have left a lock held
			p.endThreads()
		}
	}
	return outcome, nil
}

// shape is the site and beam of one schedule.
type shape struct {
	rate                                float64
	block, beam                         time.Duration
	runs, racks                         int
	readoutCount, farmCount, storeCount int
	markEvery, sealAfter                time.Duration
	memoryEvents, spillEvents           uint64
	bufferBytes                         int64
	timing                              timing.Timing
	feedersResend                       bool // they keep what is not released, and wait for room; or else boards write a ring
	fed                                 bool // the beam comes from feeders, whose marks lag the clock; or else from the synthetic detector
	extraBoard                          bool // the last readout has a second board, with a feeder of its own
	volumeBlocks                        int  // so few that the ledger files during the faults; or 0, its default
	pageSegments                        int  // so few that any backlog is filed in pages
}

// demands is what a script requires beyond the promises, because its faults are mild.
type demands struct{ lossless, punctual, prompt, exact bool }

// mild reports whether syncs and commits are spared their rare chance troubles.
func (d demands) mild() bool { return d != demands{} }

// world is everything in one schedule.
type world struct {
	// mayBeCommitted has the results and archives that the stores had at a --lose-data. The ledger keeps those of which it has
	// no record, since a lost commit may have counted them. A script must allow that, by making the map.
	mayBeCommitted map[segment.ID]bool

	calibration calibration
	shape
	clock
	menus         []model.Menu  // that the operator stores, and chooses from
	archiveCopies int           // 0, as in the scripts, means 2
	policy        policy        // none, unless the schedule is played under a perverse one
	writeOffAfter time.Duration // 0 unless the schedule is played with upkeep

	seed   uint64
	family family
	variant
	// random is the source of the next draws. It is a fault's own stream while that fault acts, and otherwise the
	// stream delays.
	random, delays *rand.Rand
	faultEdges     []time.Duration // when each fault begins and ends
	losses         losses

	machines                         []*machine
	readouts, farm, stores, controls []*machine
	cards                            []*card    // by board
	processes                        []*process // all that ever ran
	quorum                           quorum
	operator                         *operator
	checker                          *checker

	// These are set only in a schedule with movers (movers.go).
	movers         []*machine
	transferPolicy site.Transfer
	leftToMovers   func(survey) string

	lostRack int           // the one rack whose stores may lose what they have synced, until an all-clear
	lostAt   time.Duration // when they last did
	harmed   rackSet       // the racks that ever have
	// lossesPaired means that a rack lost data before the ledger had heard of another's loss.
	lossesPaired bool
	oldDisks     bool          // in a loss in two racks, some store has restarted on a snapshot of its disk
	dark         int           // the operator's run whose boards did not come back after a power cut
	calmAt       time.Duration // when the last fault so far is over
	// Until diskShortUntil, each store's disk has only diskRoom bytes for its buffer.
	diskShortUntil time.Duration
	diskRoom       int64

	atGrant      func(*farmNode) // a fault that waits for the next slice to be fetched
	atSecondSync func()          // a fault that waits for the next parcel to be synced on two racks
	// forgetsLateChanges means that a script leaves no node that knows where a late change began, so the change may flip.
	forgetsLateChanges bool
	demands
	scripted    bool
	noAftermath bool // no fault is drawn after the drain
	finished    bool
	panicked    bool
	failure     error
	seen        map[string]int
	trace       io.Writer
}

func (w *world) drawShape() {
	w.shape = shape{
		rate: pick(w, 3.0, 20, 20, 40), block: pick(w, 400*time.Millisecond, time.Second),
		beam: w.between(3*time.Second, 9*time.Second), runs: pick(w, 1, 1, 2), racks: pick(w, 2, 3, 3),
		markEvery: pick(w, 50*time.Millisecond, 100*time.Millisecond), sealAfter: pick(w, 400*time.Millisecond, time.Second),
		bufferBytes: pick[int64](w, 30_000, 1_000_000),
	}
	w.volumeBlocks, w.feedersResend = w.random.IntN(4), w.oneIn(4)
	w.pageSegments = [...]int{1, 1, 2}[w.seed%3]
	w.fed = w.feedersResend || w.oneIn(3)
	w.readoutCount, w.farmCount, w.storeCount = pick(w, 1, 2, 3, 3, 3, 4), pick(w, 1, 2, 3), w.racks+w.random.IntN(3)
}

func (w *world) build() {
	w.memoryEvents = uint64(w.rate*readoutBuffer.Seconds()) + 2
	w.spillEvents = pick[uint64](w, 1, 1, 100) * w.memoryEvents
	w.readouts = w.addMachines(site.Readout, w.readoutCount, startReadout)
	w.addCards()
	w.farm = w.addMachines(site.Farm, w.farmCount, startFarm)
	w.stores = w.addMachines(site.Store, w.storeCount, startStore)
	w.controls = w.addMachines(site.Control, 3, func(*process) {})
	w.timing = timing.For(len(w.readouts), readoutBuffer)
	w.logf("%+v", w.shape)
	w.checker = newChecker(w)
	w.addMachines("operator", 1, startOperator)
	for _, m := range w.machines {
		m.cutUntil = make([]time.Duration, len(w.machines))
		w.after(w.between(0, 100*time.Millisecond), m.boot)
	}
	w.quorum.records = map[string][]byte{}
	w.after(100*time.Millisecond, w.holdElections)
}

func (w *world) addMachines(role site.Role, count int, program func(*process)) []*machine {
	var added []*machine
	for i := range count {
		m := &machine{
			entered: map[ids.Fill]uint64{}, world: w, number: len(w.machines), program: program, skew: w.between(0, 60*time.Millisecond),
			node: site.Node{Role: role, Index: i, Host: "sim", Rack: i % w.racks},
		}
		if role == site.Readout {
			m.node.FirstBoard, m.node.Boards = i, 1
		}
		added, w.machines = append(added, m), append(w.machines, m)
	}
	return added
}

func (w *world) isDark(fill ids.Fill) bool {
	return w.dark != 0 && w.operator.numbers[w.dark] == fill.FirstRun()
}

func nodesOf(machines []*machine) []site.Node {
	nodes := make([]site.Node, len(machines))
	for i, m := range machines {
		nodes[i] = m.node
	}
	return nodes
}

// drawFrom has draws come from a stream until restore is called.
func (w *world) drawFrom(stream *rand.Rand) (restore func()) {
	was := w.random
	w.random = stream
	return func() { w.random = was }
}

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %.3f s: %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%8.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
