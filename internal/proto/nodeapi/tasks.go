package nodeapi

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Timing of leases. They are short, so that a dead node delays its task little.
const (
	LeaseLife   = 3 * time.Second        // from the grant or the last renewal
	RenewPeriod = 500 * time.Millisecond // how often a node renews its leases, except on the largest sites
	// StallLimit is how long a lease is renewed with no progress. It doubles each
	// time that a task stalls, so that one which is merely slow gets done.
	StallLimit = 4 * time.Second
	LeaseWait  = 2 * time.Second // the least time for which Lease waits for work
)

// TaskKind says what a task is to do.
type TaskKind string

// The kinds of task.
const (
	// Judge has one input, a buffer segment. The node gives a final verdict to
	// each of the segment's IDs that is not in Source.Lost, and writes those
	// verdicts, with the events they hold, as a Result segment. Events that kill or hold
	// up their process stay Suspect in it, so that the others need not wait. That result
	// is later the input of a task with Suspects set, which makes a result of those alone.
	Judge TaskKind = "judge"
	// Archive has as inputs the result segments with verdicts in one block. The
	// node merges their final verdicts and events that are of Fill and lie in Cut's
	// range, and writes them as an Archive segment, whose sheets are in ID order.
	Archive TaskKind = "archive"
	// Compare has as inputs a buffer segment that lost its IDs, and then the winner of each part in Contested. The node
	// applies parcel.Compare to those IDs, and commits the answer in Better and Selected. It writes no segment.
	Compare TaskKind = "compare"
)

// Task is a piece of work under a lease. The node names its output segment by
// Lease, writes it to two racks, and calls Commit, or Fail if it cannot. Until
// then it calls Renew regularly. Once the lease is lost it just stops: the
// ledger has the stores delete whatever it wrote.
//
// A lease number is never used twice, by any leader. A change of leader ends
// all leases. A task that lags may be under several at once, and the first commit ends the others.
type Task struct {
	Lease  uint64         `json:"lease"`
	Kind   TaskKind       `json:"kind"`
	Inputs []model.Source `json:"inputs"`

	// For Archive only.
	Fill  ids.Fill       `json:"run,omitempty"`
	Block uint64         `json:"block,omitempty"`
	Cut   model.BlockCut `json:"cut,omitzero"`
	// Gone is the block's IDs that have no result: its dead time, and those whose verdicts were destroyed.
	// The node adds them to the sheet as dead time. Inputs may then be empty.
	Gone ids.Set `json:"gone,omitempty"`

	// For Compare only.
	Contested []model.Part `json:"contested,omitempty"`

	// For Judge only.
	Kept     bool         `json:"kept,omitempty"` // the verdicts do not count, and the commit is to have Selected
	Suspects bool         `json:"suspects,omitempty"`
	Crashes  []Crash      `json:"crashes,omitempty"` // what earlier leases on this segment reported
	Moves    []model.Move `json:"moves,omitempty"`
	OneNode  bool         `json:"one_node,omitempty"` // no second farm node is alive and able to run the task
	// Partial means that no one node can run all of the segment's menus. This one leaves the events of those that it
	// cannot run undecided, as it does suspects.
	Partial bool `json:"partial,omitempty"`
	// Terms is empty on a site where no menu has conditions, and no run is held or goes first.
	Terms []BlockTerms `json:"terms,omitempty"`
}

// EventRef names one event.
type EventRef struct {
	Fill ids.Fill `json:"run"`
	ID   uint64   `json:"id"`
}

// Crash records the nodes on which an event, judged alone in a supervised
// child, killed that child or passed the CPU limit, or on which it made an algorithm panic.
type Crash struct {
	EventRef
	Nodes []string `json:"nodes"`
}

// Confirms reports whether an event that has just crashed on the named node has
// now done so on two nodes, and so goes to the debug stream. If any crash is not
// confirmed, the node calls Fail with every event that crashed.
func (t *Task) Confirms(event EventRef, node string) bool {
	return t.ConfirmsAll([]EventRef{event}, node)
}

// ConfirmsAll is Confirms for each of many events.
func (t *Task) ConfirmsAll(events []EventRef, node string) bool {
	confirmed := map[EventRef]bool{}
	for _, c := range t.Crashes {
		confirmed[c.EventRef] = t.OneNode || slices.ContainsFunc(c.Nodes, func(n string) bool { return n != node })
	}
	return !slices.ContainsFunc(events, func(e EventRef) bool { return !confirmed[e] })
}

// LeaseRequest asks for a task.
type LeaseRequest struct {
	Node string `json:"node"`
	// Suspects asks for a task of suspect events, which no other request gets.
	Suspects bool `json:"suspects,omitempty"`
	// Refused is the menus that the node has found it cannot run.
	Refused []string `json:"refused,omitempty"`
}

// LeaseWaitFor is how long Lease waits on a site of so many nodes. It grows, so that a large idle farm calls less often.
// A call's patience must cover two such waits, since a new leader begins the wait afresh.
func LeaseWaitFor(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*4*time.Millisecond, LeaseWait), rpc.Patience/3)
}

// Lease waits up to LeaseWaitFor the site for a task, and returns nil if there is none.
// A node may hold several leases.
func (c *Client) Lease(ctx context.Context, request LeaseRequest) (*Task, error) {
	return rpc.Do(ctx, c.conn, CallLease, request, c.leaseWait)
}

// Renewal asks for more time.
type Renewal struct {
	Lease uint64 `json:"lease"`
	// Progress changes whenever the task gets further.
	Progress uint64     `json:"progress"`
	Step     model.Step `json:"step"`
	// Done and Left count the task's steps, which take about equally long. Its end is estimated from them.
	Done uint64 `json:"done,omitempty"`
	Left uint64 `json:"left,omitempty"`
}

// RenewPeriodFor is how often a node renews its leases on a site of so many nodes. It grows from RenewPeriod at 1,000
// nodes to twice that at 2,000, because renewals are the most frequent call to the leader.
func RenewPeriodFor(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*RenewPeriod/1000, RenewPeriod), 2*RenewPeriod)
}

// RenewPeriod is RenewPeriodFor the client's site.
func (c *Client) RenewPeriod() time.Duration { return c.renewPeriod }

// Renew extends each of a node's leases by LeaseLife, and returns the numbers of those that have ended. Being alive is
// not enough: a lease is lost too once its Progress has stood for StallLimit.
func (c *Client) Renew(ctx context.Context, renewals []Renewal) (lost []uint64, _ error) {
	return rpc.Do(ctx, c.conn, CallRenew, renewals, 0)
}

// Commit hands in a task's output, which is sealed and synced on Stores.
type Commit struct {
	Lease   uint64     `json:"lease"`
	Segment segment.ID `json:"segment"` // its Name is Lease
	Stores  []string   `json:"stores"`  // on at least two racks
	// Parts is the IDs of the sheets written, by fill and block, taken from the
	// sheets themselves. The ledger checks them against what the task was given,
	// as a set, and refuses a mismatch with ErrInvalid.
	Parts    []model.Part  `json:"parts"`
	Suspects []model.Part  `json:"suspects,omitempty"` // those of Parts that are still undecided
	Counts   parcel.Counts `json:"counts,omitzero"`    // for Archive: the sum of Shares
	Shares   []model.Share `json:"shares,omitempty"`   // for Archive: of its sheets
	// Better and Selected are the answer to Compare. After a Judge with Kept set, Selected is the IDs that the menu selected.
	Better   []model.Part `json:"better,omitempty"`
	Selected []model.Part `json:"selected,omitempty"`
	// Decided has, for each sheet of a Judge task with Terms, the IDs from the first to the last that the task has decided.
	// It is nil if the node does not say, and all of Parts then count.
	Decided []model.Part `json:"decided,omitzero"`
}

// Commit makes the output visible and frees the inputs, in one step that only a
// live lease can take.
func (c *Client) Commit(ctx context.Context, commit Commit) error {
	return rpc.Tell(ctx, c.conn, CallCommit, commit)
}

// Failure gives a task back.
type Failure struct {
	Lease  uint64 `json:"lease"`
	Reason string `json:"reason"`
	// Crashes are kept with the segment, whose next lease goes to another node.
	// A lease that merely runs out blames no event.
	Crashes []EventRef `json:"crashes,omitempty"`
	// Menu, if set, is one that the task needs and the node cannot run.
	Menu string `json:"menu,omitempty"`
	// Declined has the hashes of an algorithm's payloads, if the cause of that is the algorithm's own refusal to be set up.
	Declined []string `json:"declined,omitempty"`
	// Unforeseen, if set, is a stored menu that the task needs, and for which its Terms have no payloads.
	Unforeseen string `json:"unforeseen,omitempty"`
}

// Fail ends a lease. The task is given out again: at once if there are crashes or a menu,
// otherwise after a pause that grows with each failure.
func (c *Client) Fail(ctx context.Context, failure Failure) error {
	return rpc.Tell(ctx, c.conn, CallFail, failure)
}
