package plan

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	// stuckAfter is how long a readout may show no progress before it counts as holding the others up.
	stuckAfter = 3 * time.Second
	// nearlyFull is the spill's fill at which the others stop waiting for it.
	nearlyFull = 0.8
	// inquiryTurn is how long a blank readout tries one peer before the next.
	inquiryTurn = time.Second
	// readmitEvery is the time between takeovers while absent readouts return blank one by one.
	readmitEvery = 10 * time.Second
)

type role uint8

const (
	following role = iota
	asking         // collecting promises and plans for a term of its own
	leading
)

// peer is what a Keeper knows of a readout, itself included.
type peer struct {
	promised bool // to the keeper's own term
	blank    bool // it said so in that term, and has not been informed since
	putOff   bool // it is absent, and has returned blank since that term began
	stamp    Stamp
	progress Progress
	moved    time.Time // when it was last seen to keep up with the beam
}

// Keeper is one readout's part in the agreement. After any call, a changed
// Record must be synced to disk before anything that the keeper says is sent or
// acted on. It is not safe for concurrent use.
type Keeper struct {
	self   int
	boot   uint64
	record Record
	role   role
	peers  []peer
	orders *api.Orders
	ended  uint32 // the newest run that control is known to have ended
	// settled is how many of the plan's settings all present readouts hold, or
	// -1 while they do not all hold a plan of this term and run.
	settled int
	waiting time.Time // since when this readout has had reason to take over
	called  time.Time // when a dispatcher last called
	// inquiry is whom it calls, while it follows, to compare terms.
	inquiry    Callees
	readmitted time.Time // when it last took over anew for a blank readout
	start      time.Time // of the plan's run, on the monotonic clock

	recalling, recalled bool      // control's copy is needed, or has been seen, in this term
	recalledRun         uint32    // that copy's
	copied              gist      // of the plan that control last took
	notDue              time.Time // when there was last no call to make to control
}

// NewKeeper resumes readout self, of so many, from its record.
func NewKeeper(now time.Time, self, readouts int, boot uint64, record Record) *Keeper {
	k := &Keeper{self: self, boot: boot, record: record, peers: make([]peer, readouts), settled: -1, called: now, inquiry: Nobody, notDue: now}
	for i := range k.peers {
		k.peers[i].moved = now
	}
	return k
}

// Record is what must be on disk.
func (k *Keeper) Record() Record { return k.record }

// Callees says whom a readout is to send Syncs to: the one with that index, Nobody or Everybody.
type Callees int

// The Callees that are not one readout.
const (
	Nobody    Callees = -1
	Everybody Callees = -2
)

// Has reports whether the readout is to be called.
func (c Callees) Has(readout int) bool { return c == Everybody || int(c) == readout }

// Callees is whom to call now. A follower calls one readout at most.
func (k *Keeper) Callees() Callees {
	if k.role != following {
		return Everybody
	}
	return k.inquiry
}

// whomToInquireOf is whom a follower is to compare terms with. One that gets no calls
// tries the dispatcher, which does not know that it is waited for if it lost its disk.
// A blank one may be wrong about who that is, so it gives every other turn to the next peer.
func (k *Keeper) whomToInquireOf(now time.Time) Callees {
	overdue, others := now.Sub(k.called)-stuckAfter, len(k.peers)-1
	if k.role != following || overdue <= 0 || others == 0 {
		return Nobody
	}
	if turn := int(overdue / inquiryTurn); !k.record.Informed && turn%2 == 1 {
		return Callees((k.self + 1 + turn/2%others) % len(k.peers))
	}
	return Callees(k.record.Promised.Readout())
}

// Leading reports whether this readout is the dispatcher.
func (k *Keeper) Leading() bool { return k.role == leading }

// Uncalled is how long this readout has gone without a dispatcher's call, unless it is the one that calls.
func (k *Keeper) Uncalled(now time.Time) time.Duration {
	if k.role != following {
		return 0
	}
	return now.Sub(k.called)
}

// BlockLimit is the first block that may not be given out yet.
func (k *Keeper) BlockLimit() uint64 {
	switch settings := k.record.Plan.Settings; {
	case k.role != leading || k.settled < 0:
		return 0
	case k.settled < len(settings):
		return settings[k.settled].FromBlock
	}
	return math.MaxUint64
}

// ReportLimit is the first block that the ledger may not be told of yet. No term
// fences a report, so it is for blocks that every present readout has passed
// under this term: no later dispatcher can change those, or stop before them.
func (k *Keeper) ReportLimit() uint64 {
	p, limit := &k.record.Plan, k.BlockLimit()
	for i := range k.peers {
		switch at := &k.peers[i].progress; {
		case p.IsAbsent(i):
		case !p.Active() || at.Run != p.Run.Number:
			return 0
		case at.Ended && (i != k.self || k.EndAgreed()): // or else a short last block may yet grow
		case p.Overran(at.Run, at.BeamNs):
			limit = min(limit, p.StopBlock)
		default:
			limit = min(limit, uint64(at.BeamNs/int64(p.Run.Block)))
		}
	}
	return limit
}

// EndAgreed reports whether the run ends where this readout's marks do. Feeders
// may end apart, and so may generators if a stop was lost. The furthest counts.
func (k *Keeper) EndAgreed() bool {
	p, own := &k.record.Plan, k.peers[k.self].progress
	for i := range k.peers {
		other := k.peers[i].progress
		if !p.IsAbsent(i) && (other.Run != p.Run.Number || !other.Ended || other.beyond(own)) {
			return false
		}
	}
	return k.role == leading
}

// Obey takes control's newest orders.
func (k *Keeper) Obey(orders api.Orders) {
	k.orders = &orders
	if run := orders.Run; run != nil && run.Ended {
		k.ended = max(k.ended, run.Number)
	}
}

// observe notes a readout's progress. Marks go on while there is no beam, so
// one whose beam time stands still in a run is stuck.
func (k *Keeper) observe(now time.Time, readout int, p Progress) {
	known := &k.peers[readout]
	if p.Run == 0 || p.Ended || p.BeamNs != known.progress.BeamNs {
		known.moved = now
	}
	known.progress = p
}

func (k *Keeper) stuck(now time.Time, readout int) bool {
	return now.Sub(k.peers[readout].moved) > stuckAfter
}

// Answer takes a Sync.
func (k *Keeper) Answer(now time.Time, s Sync) Status {
	if s.Term != 0 { // an inquiry is no sign of a dispatcher
		k.called = now
	}
	k.learn(s.Promised)
	if s.Term >= k.record.Promised && s.Term.Readout() < len(k.peers) {
		k.follow(s.Term)
		k.observe(now, s.Term.Readout(), s.Progress)
		if s.Plan != nil {
			k.adopt(*s.Plan)
			k.record.Informed = k.record.Informed || s.Vouched
		}
	}
	status := Status{Promised: k.record.Promised, Stamp: k.record.Plan.Stamp, Progress: k.peers[k.self].progress, Blank: !k.record.Informed}
	if own := k.record.Plan; s.Stamp.Before(own.Stamp) {
		status.Plan = &own
	}
	return status
}

func (k *Keeper) follow(term Term) { k.record.Promised, k.role = term, following }

// learn follows a term that another readout has promised, if it is later than any known here.
func (k *Keeper) learn(term Term) {
	if term > k.record.Promised && term.Readout() < len(k.peers) {
		k.follow(term)
	}
}

func (k *Keeper) adopt(p Plan) {
	if k.record.Plan.Stamp.Before(p.Stamp) {
		k.record.Plan = p
	}
}

// SyncFor is the call to make to one of the Callees.
func (k *Keeper) SyncFor(readout int) Sync {
	own := k.record.Plan
	s := Sync{Term: k.record.Promised, Stamp: own.Stamp, Progress: k.peers[k.self].progress}
	if k.role == following {
		s.Term, s.Promised = 0, k.record.Promised // an inquiry, which must not pass for a call of the dispatcher
	}
	if p := &k.peers[readout]; k.role == leading && (p.stamp != own.Stamp || p.blank) {
		s.Plan, s.Vouched = &own, p.blank
	}
	return s
}

// Hear takes a readout's answer to a Sync.
func (k *Keeper) Hear(now time.Time, readout int, s Status) {
	termOnly := k.role == following && k.record.Informed
	k.learn(s.Promised)
	if termOnly { // a dispatcher that answers but does not call must still count as stuck
		return
	}
	if k.role != leading && s.Plan != nil {
		k.adopt(*s.Plan)
	}
	p := &k.peers[readout]
	p.stamp = s.Stamp
	wiped := k.role == leading && s.Blank && !p.blank
	if p.putOff = wiped && k.canPutOff(now, readout); p.putOff {
		p.promised = false // which keeps it absent
		return
	}
	if wiped {
		k.readmitted = now
		k.ask() // it may have forgotten a promise to a later dispatcher
	}
	p.promised, p.blank = s.Promised == k.record.Promised, s.Blank
	k.observe(now, readout, s.Progress)
}

// canPutOff reports whether a wiped readout can stay blank, and only follow the plan. Nothing
// rests on an absent one, and a later takeover serves all that have returned by then.
// The last to return does not wait, since it alone keeps events from being whole.
func (k *Keeper) canPutOff(now time.Time, readout int) bool {
	p := &k.record.Plan
	staysAway := func(a Absence) bool { return a.Readout != readout && (a.ByOperator || !k.peers[a.Readout].putOff) }
	return p.IsAbsent(readout) &&
		(k.orderedAbsent(readout) || now.Sub(k.readmitted) < readmitEvery && slices.ContainsFunc(p.Absent, staysAway))
}

// Step moves on, given this readout's own progress. Call it after Hear and
// Obey, and every few tens of milliseconds.
func (k *Keeper) Step(now time.Time, own Progress) {
	k.observe(now, k.self, own)
	k.anchor(now)
	if k.role != following && k.orderedAbsent(k.self) {
		k.role = following
	}
	if k.role == following && k.shouldLead(now) {
		k.ask()
	}
	k.inquiry = k.whomToInquireOf(now)
	if k.role == asking {
		k.countPromises(now)
	}
	if k.role == leading {
		k.edit(now)
		k.settle(now)
	}
	if !k.ControlDue() {
		k.notDue = now
	}
}

// anchor notes the start of a run when the plan first names it.
func (k *Keeper) anchor(now time.Time) {
	if run := &k.record.Plan.Run; run.Number != 0 && !k.start.Round(0).Equal(run.Start) {
		k.start = run.StartOn(now)
	}
}

// held reports whether all present readouts hold the plan.
func (k *Keeper) held() bool {
	p := &k.record.Plan
	for i := range k.peers {
		if i != k.self && k.peers[i].stamp != p.Stamp && !p.IsAbsent(i) {
			return false
		}
	}
	return true
}

// settle counts the plan as safe to act on once it is held and secure.
func (k *Keeper) settle(now time.Time) {
	p := &k.record.Plan
	if !k.held() || p.Unsecured && !k.secure(now) {
		return
	}
	if p.Unsecured {
		p.Unsecured = false
		p.Stamp.Edit++
	}
	k.settled = len(p.Settings)
	if p.StopBlock != 0 && !p.StopAgreed {
		p.StopAgreed = true
		p.Stamp.Edit++
	}
}
