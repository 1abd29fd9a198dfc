package gating

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	// PaceWindow is the time over which a lease's pace is measured. It is chosen so that a crawling node is noticed as
	// soon as a dead one.
	PaceWindow = nodeapi.LeaseLife - 2*nodeapi.RenewPeriod
	// FixedBytes is added to the size of each task's inputs, to stand for the calls and syncs that even the smallest
	// task needs.
	FixedBytes = 256 << 10
)

// Job is a kind of task. Each node has a separate speed for each kind, since the kinds stress a node differently.
type Job int

const (
	archiveJob Job = iota
	compareJob
	JudgeJob
	SuspectsJob
	Jobs
)

func (t *Task) Job() Job {
	switch {
	case t.Comparison != nil:
		return compareJob
	case t.Seg == nil:
		return archiveJob
	case t.Seg.ID.Kind == segment.Buffer:
		return JudgeJob
	}
	return SuspectsJob
}

// Speed holds the bytes that a node has processed and the time that it took. Each new task halves the weight of the
// earlier ones.
type Speed struct {
	Bytes, Seconds float64
	CutShort       bool // it was taken from an unfinished lease, so the next finished one replaces it
}

func (s Speed) With(bytes int64, took time.Duration) Speed {
	if s.CutShort {
		s = Speed{}
	}
	return Speed{Bytes: s.Bytes/2 + float64(bytes), Seconds: s.Seconds/2 + took.Seconds()}
}

// TimeFor estimates how long a task of this size takes. It returns 0 until something has been measured.
func (s Speed) TimeFor(bytes int64) time.Duration {
	return time.Duration(min(s.Seconds/max(s.Bytes, 1)*float64(bytes), longestEstimate.Seconds()) * float64(time.Second))
}

// longestEstimate keeps sums of estimates from overflowing.
const longestEstimate = 365 * 24 * time.Hour

// Milestone is the time at which a lease first reported a number of finished steps.
type Milestone struct {
	At   time.Time
	done uint64
}

// Estimate predicts when the lease will finish, from its pace over the last PaceWindow. The step that is under way
// counts as done, so the prediction stays finite, and grows while the lease stands still.
func (held *Lease) Estimate(renewal nodeapi.Renewal, now time.Time) {
	if renewal.Done > held.Milestones[len(held.Milestones)-1].done {
		held.Milestones = append(held.Milestones, Milestone{now, renewal.Done})
	}
	for len(held.Milestones) > 1 && now.Sub(held.Milestones[1].At) >= PaceWindow {
		held.Milestones = held.Milestones[1:]
	}
	if from := held.Milestones[0]; now.Sub(from.At) >= PaceWindow {
		steps := held.Milestones[len(held.Milestones)-1].done - from.done + 1
		held.Paced, held.Due = true, now.Add(Speed{Bytes: float64(steps), Seconds: now.Sub(from.At).Seconds()}.TimeFor(int64(min(renewal.Left, math.MaxInt32))+1))
	}
}

// TroubleMemory is how long a stall or a refusal stays in the status.
const TroubleMemory = 8 * time.Second

type Lease struct {
	*Task
	Number   uint64
	Node     string
	Expires  time.Time
	Gone     ids.Set              // the IDs that an archive task was told have no verdict
	Partial  bool                 // the task may leave events undecided, besides new suspects
	Terms    []nodeapi.BlockTerms // for each of its segment's undecided blocks, unless no gate was in use
	Gates    *Gates               // that made the terms
	Step     model.Step
	Progress uint64
	Advanced time.Time // when progress last changed

	Began, Due time.Time   // due is when it is estimated to end
	Paced      bool        // due comes from this lease's pace, and no longer from its node's speed
	Milestones []Milestone // those within PaceWindow, and the last one before it
}

// Release removes an ended lease from its task, and reports whether the task now has no holder.
func (t *Task) Release(held *Lease) bool {
	t.Holders = slices.DeleteFunc(t.Holders, func(other *Lease) bool { return other == held })
	return len(t.Holders) == 0
}
