package api

import (
	"context"
	"crypto/rand"
	"time"

	"valmont.example/kestrel/internal/proto/profile"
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
	// Partial starts without all farm nodes and stores, as long as one farm node
	// and stores in two racks are ready.
	Partial bool `json:"partial,omitempty"`
	// Next stops the run that is being taken, and starts one like it at the same moment. Only Token counts besides.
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

// StopRun names the run to stop.
type StopRun struct {
	Run uint32 `json:"run"` // 0: the newest
}

// StopRun asks a run to end at a block boundary. Runs tells when it has.
func (c *Client) StopRun(ctx context.Context, run uint32) (Run, error) {
	return command(ctx, c, CallStopRun, StopRun{run}, 0)
}

// MenuFile is a menu as its author wrote it.
type MenuFile struct {
	Name string `json:"name"` // for error messages
	Text []byte `json:"text"`
}

// MenuRef names a stored menu by its version, or by a prefix that only it has.
// Empty means the menu in force.
type MenuRef struct {
	Version string `json:"version"`
}

// Menu is a stored menu. Menus are kept forever.
type Menu struct {
	Version string    `json:"version"`
	Name    string    `json:"name"`
	Text    []byte    `json:"text,omitempty"`
	Streams []string  `json:"streams"` // by bit
	Levels  int       `json:"levels"`  // prescale levels, level 0 included
	Added   time.Time `json:"added"`
	AddedBy string    `json:"added_by"`
	InForce bool      `json:"in_force"`
	// Off is the lines that are switched off, and Failing the algorithms for which control did that.
	Off     []string `json:"off,omitempty"`
	Failing []string `json:"failing,omitempty"`
}

// PutMenu checks and stores a menu, without putting it in force.
func (c *Client) PutMenu(ctx context.Context, name string, text []byte) (Menu, error) {
	return call(ctx, c, CallPutMenu, MenuFile{name, text}, MenuWait)
}

// SwitchMenu puts a stored menu in force from a coming block boundary.
func (c *Client) SwitchMenu(ctx context.Context, version string) (Menu, error) {
	return command(ctx, c, CallSwitchMenu, MenuRef{version}, MenuWait)
}

// Menu returns a stored menu with its text. See MenuRef for version.
func (c *Client) Menu(ctx context.Context, version string) (Menu, error) {
	return call(ctx, c, CallMenu, MenuRef{version}, 0)
}

// Menus lists the stored menus, oldest first, without their text.
func (c *Client) Menus(ctx context.Context) ([]Menu, error) {
	return call(ctx, c, CallMenus, None{}, 0)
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

// Standing is an operator's word on a node.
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
}

// SetStanding records a node, named like "store-2", as present, absent or retired.
func (c *Client) SetStanding(ctx context.Context, node string, standing Standing) error {
	_, err := command(ctx, c, CallSetStanding, SetStanding{node, standing}, 0)
	return err
}

// Scrub asks every store to read and verify all that it holds. It returns a
// number for Storage.Sound, which tells when that and all repair are finished.
func (c *Client) Scrub(ctx context.Context) (uint64, error) {
	return call(ctx, c, CallScrub, None{}, 0)
}

// Change is one line of the history: an operator's act, a move of the prescale
// level, or a loss of data.
type Change struct {
	Seq    uint64    `json:"seq"` // from 1
	Time   time.Time `json:"time"`
	Who    string    `json:"who"`
	Action string    `json:"action"`
	Detail string    `json:"detail"`
	Run    uint32    `json:"run,omitempty"` // the newest at the time
}

// MaxHistoryPage is the most changes in one reply.
const MaxHistoryPage = 4096

// HistoryQuery asks for the changes whose Seq is above After.
type HistoryQuery struct {
	After uint64 `json:"after,omitempty"`
}

// History returns every change, oldest first.
func (c *Client) History(ctx context.Context) ([]Change, error) {
	var all []Change
	for {
		page, err := call(ctx, c, CallHistory, HistoryQuery{uint64(len(all))}, 0)
		all = append(all, page...)
		if err != nil || len(page) < MaxHistoryPage {
			return all, err
		}
	}
}

// MaxNoteBytes bounds one note.
const MaxNoteBytes = 1 << 20

// Note is a message between the machines of one fill. Notes live in the leader's
// memory alone, so a sender repeats its note until it is no longer needed.
type Note struct {
	Topic string `json:"topic"`
	Host  string `json:"host"`
	Data  []byte `json:"data"`
}

// NoteQuery names a topic.
type NoteQuery struct {
	Topic string `json:"topic"`
}

// PutNote replaces the host's note on a topic.
func (c *Client) PutNote(ctx context.Context, note Note) error {
	return tell(ctx, c, CallPutNote, note)
}

// Notes returns the notes on a topic, in order of host.
func (c *Client) Notes(ctx context.Context, topic string) ([]Note, error) {
	return call(ctx, c, CallNotes, NoteQuery{topic}, 0)
}
