package api

import (
	"context"
	"crypto/rand"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/profile"
)

// StartRun asks for a new run.
type StartRun struct {
	// Token makes a repeated request return the run that the first one started.
	// The client draws one if it is empty; set it to retry across calls.
	Token    string          `json:"token"`
	Menu     string          `json:"menu,omitempty"` // a stored version to put in force; empty: the one in force
	External bool            `json:"external,omitempty"`
	Rate     float64         `json:"rate,omitempty"`     // 0: the site's
	Block    time.Duration   `json:"block_ns,omitempty"` // 0: the site's
	Beam     []profile.Phase `json:"beam,omitempty"`     // none: constant until stopped
	// DefaultMenu lets a run with outside feeders start under a menu that nobody chose, which is the toy detector's.
	DefaultMenu bool `json:"default_menu,omitempty"`
	// Partial starts without all farm nodes and stores, as long as one farm node
	// and stores in two racks are ready.
	Partial bool `json:"partial,omitempty"`
	// Next begins a further run of the current fill, at its next block boundary. It needs a Token, and no other field may
	// be set.
	Next bool `json:"next,omitempty"`
	// Faults are for the synthetic detector.
	Faults []profile.BoardFault `json:"board_faults,omitempty"`
	// Detector and Scenario are filled in by control.
	Detector Detector `json:"-"`
	Scenario string   `json:"-"`
}

// StartLead is how far ahead a run's Start is set, so that all nodes hear first.
const StartLead = 1500 * time.Millisecond

// StartRun starts a run. It returns ErrNotReady, naming the missing nodes, until
// all are ready, and ErrConflict while the last run has not ended. A run that
// has ended may still be draining.
func (c *Client) StartRun(ctx context.Context, request StartRun) (Run, error) {
	if request.Token == "" {
		request.Token = rand.Text()
	}
	return call(ctx, c, CallStartRun, request, MenuWait)
}

// NextRun begins a further run of the fill that is being taken, at its next block boundary.
func (c *Client) NextRun(ctx context.Context) (Run, error) {
	return command(ctx, c, CallStartRun, StartRun{Token: rand.Text(), Next: true}, MenuWait)
}

// StopRun names the run to stop.
type StopRun struct {
	Run ids.Run `json:"run"` // 0: the newest
}

// StopRun asks a run to end at a block boundary. Runs tells when it has.
func (c *Client) StopRun(ctx context.Context, run ids.Run) (Run, error) {
	return command(ctx, c, CallStopRun, StopRun{run}, 0)
}

// Hold holds or resumes stage two.
type Hold struct {
	Held bool `json:"held"`
}

// HoldStageTwo stops, or resumes, the leasing of judge tasks. Archive tasks and
// repair go on. The hold outlives leaders and restarts.
func (c *Client) HoldStageTwo(ctx context.Context, held bool) error {
	_, err := command(ctx, c, CallHoldStageTwo, Hold{held}, 0)
	return err
}

// Standing is what an operator has declared a node to be.
type Standing string

// The standings.
const (
	Present Standing = "present"
	// Absent means that the node is not waited for. Events are built without an
	// absent readout, and the copies on an absent store count as destroyed.
	Absent Standing = "absent"
	// Retired gives a farm node no more work, and moves a store's data to others.
	// The store may be switched off once NodeStatus.Segments is 0.
	Retired Standing = "retired"
)

// SetStanding changes a node's standing.
type SetStanding struct {
	Node     string   `json:"node"`
	Standing Standing `json:"standing"`
	// LoseData records a store as absent even if it may hold a last copy.
	LoseData bool `json:"lose_data,omitempty"`
}

// SetStanding records a node, named like "store-2", as present, absent or retired.
func (c *Client) SetStanding(ctx context.Context, node string, standing Standing) error {
	return c.ChangeStanding(ctx, SetStanding{Node: node, Standing: standing})
}

// ChangeStanding is SetStanding for a caller that may accept a loss.
func (c *Client) ChangeStanding(ctx context.Context, request SetStanding) error {
	_, err := command(ctx, c, CallSetStanding, request, 0)
	return err
}

// Scrub asks every store to read and verify all that it holds. It returns a
// number for Storage.Sound, which tells when that and all repair are finished.
func (c *Client) Scrub(ctx context.Context) (uint64, error) {
	return call(AsOneCommand(ctx), c, CallScrub, None{}, 0)
}
