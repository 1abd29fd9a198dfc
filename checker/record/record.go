// Package record holds what the checker did and what Kestrel answered. It passes no judgement.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"valmont.example/kestrel-checker/beam"
)

// A Record is one run as seen from outside. Every list is in order of time.
type Record struct {
	Beam  beam.Beam
	Start time.Time // beam time 0
	Nodes []Node
	// OutsideFaults says that others may have restarted nodes, unseen.
	OutsideFaults bool
	// SmallBuffer says that the stores' buffers may fill, so that prescales may rise.
	SmallBuffer bool
	// End is the beam time of the feeders' end, or 0 if an operator stopped the run.
	End time.Duration

	Menus    []Menu
	Faults   []Fault
	Sessions []Session
	Statuses []Status
	Polls    []Poll
	Deaths   []string // nodes that exited by themselves
	Stalls   []string // what was still awaited when patience ran out
}

// A Node is a line of `kestrel site check --nodes`.
type Node struct {
	Role       string `json:"role"`
	Index      int    `json:"index"`
	Host       string `json:"host"`
	Port       int    `json:"port"`
	Rack       int    `json:"rack"`
	FirstBoard int    `json:"first_board"`
	Boards     int    `json:"boards"`
}

// Name is what Kestrel's commands call the node.
func (n Node) Name() string { return fmt.Sprintf("%s-%d", n.Role, n.Index) }

// Served gives a readout's boards.
func (n Node) Served() beam.Boards { return beam.Boards{First: n.FirstBoard, Count: n.Boards} }

// A Menu is one that the checker put in force, and the version that Kestrel gave it.
type Menu struct {
	beam.Menu
	Version string
}

// An Action is a kind of fault.
type Action string

// The faults.
const (
	Kill       Action = "kill"
	Pause      Action = "pause"
	Wipe       Action = "wipe"
	Absent     Action = "absent" // killed, and then recorded absent
	Unplug     Action = "unplug" // the feeder drops its connection
	SwitchMenu Action = "switch_menu"
	HoldStage2 Action = "hold_stage2"
)

// A Fault began no sooner than From, and was undone by Until.
type Fault struct {
	Do          Action
	Nodes       []string
	From, Until time.Time
}

// A Session is a connection that a readout welcomed.
type Session struct {
	Readout  string
	Boards   beam.Boards
	Welcome  Status
	ResumeID uint64 // everything was sent from this ID on
	Refusal  uint32 // the code of the error that ended it, or 0
	Cause    string // why it ended
}

// A Status is a status message of the board protocol.
type Status struct {
	Readout string
	At      time.Time

	NextBlock, TakenNs, TakenID, ReleasedBelow, StopBlock, Ended uint64
}

// A Phase says under what conditions a poll was made.
type Phase string

// The phases.
const (
	During   Phase = "during"    // it may fail
	Settled  Phase = "settled"   // after the drain and a scrub
	RackDown Phase = "rack_down" // after that, and a restart of all nodes but one rack's stores
)

// A Poll is one command and its output, which may be partial if it failed.
type Poll struct {
	Command               string // blocks, decisions, lookup, events, quarantine, export, replay, replay_files or audit
	Phase                 Phase
	From, Until           time.Time
	FirstBlock, LastBlock int // the blocks asked for
	Failed                bool
	Stderr                string

	Blocks    []Block    `json:",omitempty"`
	Decisions []Decision `json:",omitempty"`
	Events    []Event    `json:",omitempty"`
	Files     []File     `json:",omitempty"`
	Replays   []Replay   `json:",omitempty"`
}

// A Block is a line of `kestrel blocks`.
type Block struct {
	Block      int               `json:"block"`
	First      uint64            `json:"first"`
	Last       int64             `json:"last"` // −1 in an empty block that opens a run at ID 0
	State      string            `json:"state"`
	Menu       string            `json:"menu"`
	Level      int               `json:"prescale_level"`
	Events     uint64            `json:"events"`
	Rejected   uint64            `json:"rejected"`
	Saved      uint64            `json:"saved"`
	Undecided  uint64            `json:"undecided"`
	DeadTime   uint64            `json:"dead_time_events"`
	Incomplete uint64            `json:"incomplete"`
	Streams    map[string]uint64 `json:"streams"`
	Prescaled  map[string]uint64 `json:"prescaled"`
	Shares     []Share           `json:"shares,omitempty"`
}

// A Share is the IDs that were judged under one setting, in a block that has several.
type Share struct {
	Menu  string                         `json:"menu"`
	Level int                            `json:"prescale_level"`
	IDs   []struct{ First, Last uint64 } `json:"ids"`
}

// Records reports whether a closed block gives the IDs from first to last that menu and level.
func (b Block) Records(first, last uint64, menu string, level int) bool {
	for _, s := range b.Shares {
		for _, r := range s.IDs {
			if r.First <= first && last <= r.Last {
				return s.Menu == menu && s.Level == level
			}
		}
	}
	return b.Shares == nil && b.Menu == menu && b.Level == level
}

// End is the ID after the block's last.
func (b Block) End() uint64 { return uint64(b.Last + 1) }

// A Decision is a line of `kestrel decisions --all`.
type Decision struct {
	Block         int      `json:"block"`
	First         uint64   `json:"first"`
	Last          uint64   `json:"last"`
	Decision      string   `json:"decision"`
	Reason        string   `json:"reason"`
	Menu          string   `json:"menu"`
	Level         int      `json:"prescale_level"`
	Streams       []string `json:"streams,omitempty"`
	DroppedFrom   []string `json:"dropped_from,omitempty"`
	Unexamined    []string `json:"unexamined,omitempty"`
	Partly        bool     `json:"partly_built,omitempty"`
	MissingBoards []int    `json:"missing_boards,omitempty"`
	Quarantined   bool     `json:"quarantined,omitempty"`
}

// An Event is a line of `kestrel events`.
type Event struct {
	ID        uint64   `json:"id"`
	Streams   []string `json:"streams"`
	Menu      string   `json:"menu"`
	Fragments int      `json:"fragments"`
	SHA256    string   `json:"sha256"`
	Stores    []string `json:"stores"`
}

// A File is an exported raw file as the checker read it. Its events have only an ID and the SHA-256 of their bytes.
type File struct {
	Header Block
	Events []Event
	Error  string
}

// A Replay is the summary of `kestrel replay`.
type Replay struct {
	Events    int `json:"events"`
	Differing int `json:"differing"`
}

// Save writes the record as compressed JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packer := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packer).Encode(r), packer.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var r Record
	if err := json.NewDecoder(unpacker).Decode(&r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &r, nil
}
