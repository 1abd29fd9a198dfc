package userapi

import (
	"context"
	"crypto/rand"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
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
	// Number is the number that the run is to have. It must be above every number yet used. With 0, control takes the next.
	Number ids.Run `json:"run,omitempty"`
	// Histograms, as storing a file has returned them, become those of the menu. Without them it keeps its own.
	Histograms *model.FileHistograms `json:"histograms,omitempty"`
	// DefaultMenu lets a run with outside feeders start under a menu that nobody chose, which is the toy detector's.
	DefaultMenu bool `json:"default_menu,omitempty"`
	// Partial starts with fewer farm nodes and stores than the site needs, as long as one farm node
	// and stores in two racks are ready.
	Partial bool `json:"partial,omitempty"`
	// All waits for every farm node and store that is in use, even if fewer would do.
	All bool `json:"all,omitempty"`
	// Next begins a further run of the current fill, at its next block boundary. It needs a Token, and no other field but
	// Number may be set.
	Next bool `json:"next,omitempty"`
	// Faults are for the synthetic detector.
	Faults []profile.BoardFault `json:"board_faults,omitempty"`
	// Detector and Scenario are filled in by control.
	Detector model.Detector `json:"-"`
	Scenario string         `json:"-"`
}

// StartRun starts a run. It returns ErrNotReady, naming the missing nodes, until
// enough are ready, and ErrConflict while the last run has not ended. A run that
// has ended may still be draining.
func (c *Client) StartRun(ctx context.Context, request StartRun) (model.Run, error) {
	if request.Token == "" {
		request.Token = rand.Text()
	}
	return rpc.Do(ctx, c.conn, CallStartRun, request, MenuWait)
}

// NextRun begins a further run of the fill that is being taken, at its next block boundary.
func (c *Client) NextRun(ctx context.Context) (model.Run, error) {
	return c.NextRunNumbered(ctx, 0)
}

// NextRunNumbered is NextRun for a caller that chooses the run's number.
func (c *Client) NextRunNumbered(ctx context.Context, number ids.Run) (model.Run, error) {
	return rpc.Command(ctx, c.conn, CallStartRun, StartRun{Token: rand.Text(), Next: true, Number: number}, MenuWait)
}

// StopRun names the run to stop.
type StopRun struct {
	Run ids.Run `json:"run"` // 0: the newest
	// Force ends the run without waiting for its feeders to reach the stop. The events that they still hold are lost.
	Force bool `json:"force,omitempty"`
}

// ForceStop is StopRun for a run whose feeders will not reach the stop, because they are gone or too slow.
func (c *Client) ForceStop(ctx context.Context, run ids.Run) (model.Run, error) {
	return rpc.Command(ctx, c.conn, CallStopRun, StopRun{Run: run, Force: true}, 0)
}

// StopRun asks a run to end at a block boundary. Runs tells when it has.
func (c *Client) StopRun(ctx context.Context, run ids.Run) (model.Run, error) {
	return rpc.Command(ctx, c.conn, CallStopRun, StopRun{Run: run}, 0)
}

// Hold holds or resumes stage two.
type Hold struct {
	Held bool `json:"held"`
	// Run limits the command to one run. If it is 0, the command is for all of stage two.
	Run ids.Run `json:"run,omitempty"`
	// Recovered, given without Held or Run, ends the hold of a recovery that may have lost commits, and no other.
	Recovered bool `json:"recovered,omitempty"`
	// DecideAgain goes with Recovered. It also ends the hold on blocks whose earlier decisions have returned, and accepts
	// that their parked events are decided again, perhaps differently.
	DecideAgain bool `json:"decide_again,omitempty"`
}

// HoldStageTwo stops, or resumes, the leasing of judge tasks. Archive tasks and
// repair go on. The hold outlives leaders and restarts.
func (c *Client) HoldStageTwo(ctx context.Context, held bool) error {
	_, err := rpc.Command(ctx, c.conn, CallHoldStageTwo, Hold{Held: held}, 0)
	return err
}

// SetStanding changes a node's standing.
type SetStanding struct {
	Node     string         `json:"node"`
	Standing model.Standing `json:"standing"`
	// LoseData records a store as absent even if it may hold a last copy.
	LoseData bool `json:"lose_data,omitempty"`
}

// SetStanding records a node, named like "store-2", as present, absent or retired.
func (c *Client) SetStanding(ctx context.Context, node string, standing model.Standing) error {
	return c.ChangeStanding(ctx, SetStanding{Node: node, Standing: standing})
}

// ChangeStanding is SetStanding for a caller that may accept a loss.
func (c *Client) ChangeStanding(ctx context.Context, request SetStanding) error {
	_, err := rpc.Command(ctx, c.conn, CallSetStanding, request, RollCallWait)
	return err
}

// MoveReadout names the machine that is to hold a readout's place.
type MoveReadout struct {
	Node string `json:"node"` // such as "readout-2"
	To   string `json:"to"`   // a host, or a host and port, at which that readout is running
}

// MoveReadout gives a readout's place to another machine.
func (c *Client) MoveReadout(ctx context.Context, request MoveReadout) error {
	_, err := rpc.Command(ctx, c.conn, CallMoveReadout, request, 0)
	return err
}

// Scrub asks every store to read and verify all that it holds. It returns a
// number for Storage.Sound, which tells when that and all repair are finished.
func (c *Client) Scrub(ctx context.Context) (uint64, error) {
	return rpc.Do(rpc.AsOneCommand(ctx), c.conn, CallScrub, rpc.None{}, 0)
}

// RefuseStart returns the error with which a run's start is refused because of a node's obstacle.
func RefuseStart(node string, o *model.Obstacle) *rpc.Error {
	if o.Lasting {
		return rpc.ErrInvalid.With("%s cannot take a run: %s", node, o.Cause)
	}
	return rpc.ErrNotReady.With("%s is not ready: %s", node, o.Cause)
}
