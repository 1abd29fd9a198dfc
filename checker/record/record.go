// Package record holds what the checker did and what Kestrel answered. It passes no judgement.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/beam"
)

// A Record is one fill as seen from outside, with its blocks numbered through all its runs. Every list is in order of time.
type Record struct {
	Beam  beam.Beam
	Start time.Time // beam time 0
	Nodes []Node
	// OutsideFaults says that others may have restarted nodes, unseen.
	OutsideFaults bool
	// SmallBuffer says that the stores' buffers may fill, so that prescales may rise.
	SmallBuffer bool
	// Overload says that the farm was made too small and the spill short, so that the whole ladder may be used.
	Overload bool
	// Probed says that the check had further clients, and that the site is held to the time limits of judge/progress.go.
	Probed bool
	// End is the beam time of the feeders' end, or 0 if an operator stopped the run.
	End time.Duration

	Sessions []Session
	Gaps     []Gap
	Statuses []Status
	Polls    []Poll
	Nexts    []Next
	Lists    [][]Run   // the fill's lines of each `run list`
	Listed   Run       // its runs joined, once all had settled
	Transfer *Manifest `json:",omitempty"`
	// Relisted is the manifest that a second transfer wrote, after the checker had deleted the first.
	Relisted *Manifest `json:",omitempty"`
	// BadInputs counts the malformed messages and packets that each readout was given on purpose.
	BadInputs map[string]int `json:",omitempty"`

	Site
}

// Runs is the fill's runs, as they were last listed.
func (r *Record) Runs() []Run {
	if len(r.Lists) == 0 {
		return []Run{{Run: r.Beam.Run, Start: r.Start, Totals: r.Listed.Totals}}
	}
	return r.Lists[len(r.Lists)-1]
}

// A Next is the answer to `kestrel run next`, with a time before that command was first given.
type Next struct {
	Run          uint32
	Start, Given time.Time
}

// Site is what the fills of one check have in common.
type Site struct {
	Menus    []Menu
	Masks    []Mask
	Orders   []Order
	Delays   []Delay // from the history
	Faults   []Fault
	Banners  []Banner // the last was read once all had settled
	Alarms   []Alarm  // from the history
	Deaths   []string // nodes that exited by themselves
	Crashes  []string // commands that panicked
	Stalls   []string // what was still awaited when patience ran out
	Outages  []Outage
	History  []Change  // once all had settled
	Readings []Reading // of the history, under beam
	// OldTokensRepeated counts the answered calls of the API that repeated a command after a later one had undone it.
	OldTokensRepeated int
}

// An Outage is a span of time throughout which a node was certainly dead or paused.
type Outage struct {
	Node        string
	From, Until time.Time
}

// A Run is a line of `kestrel run list`.
type Run struct {
	Run, Fill            uint32
	Start                time.Time
	OffsetNs             int64 `json:"offset_ns"`
	Blocks               int
	Complete, Damaged    int
	IDs                  *Range
	Menu                 string
	Stop, Ended, Drained bool
	Late                 bool
	Totals               struct {
		Rejected, Saved, Incomplete, Debug uint64
		DeadTime                           uint64 `json:"dead_time"`
		Summaries                          uint64
	}
	Masks          []MaskChange
	MaskExceptions []MaskException `json:"mask_exceptions,omitempty"`
}

// A MaskException lists events that were decided under another mask than their run's Masks give them.
type MaskException struct {
	Boards []int
	IDs    []Range
}

// A Range is the IDs [First, End).
type Range struct{ First, End uint64 }

// A MaskChange gives all the boards that are masked from an ID on. BeganID is set if the change began later than that.
type MaskChange struct {
	FromID  uint64 `json:"from_id"`
	BeganID uint64 `json:"began_id"`
	Boards  []int
}

// Begins is the first ID for which the change is sure to hold.
func (c MaskChange) Begins() uint64 { return max(c.FromID, c.BeganID) }

// A Delay is an entry of the history which says that a menu began some blocks late, at a block of a run.
type Delay struct {
	Menu          string
	Run           uint32
	Block, Blocks int
}

// An Order is an operator's command, with each time that it was given until it succeeded.
type Order struct {
	Verb string // such as "menu switch"
	Args []string
	// Repeat says that the same command had just succeeded, so its effect holds already.
	Repeat bool
	// Token is set if the command was given through the API. The history then has the token in place of a user's name.
	Token    string `json:",omitempty"`
	Attempts []Attempt
}

// An Attempt is one execution of a command.
type Attempt struct {
	From, Until time.Time
	Failed      bool
	// TimedOut says that the checker ended the command before it had answered.
	TimedOut bool
	// Unchanged is the API's word that the command's effect held already.
	Unchanged bool `json:",omitempty"`
	Stderr    string
}

// Refused reports whether the command failed, and did not say that it might act all the same.
func (a Attempt) Refused() bool {
	return a.Failed && !a.TimedOut && !strings.Contains(a.Stderr, "outcome is unknown")
}

// Idle reports whether the command said that its effect held already.
func (a Attempt) Idle() bool {
	return !a.Failed && (a.Unchanged || strings.Contains(a.Stderr, "Nothing to do"))
}

// Join adds up the runs of one fill.
func Join(runs []Run) Run {
	fill := runs[0]
	for _, r := range runs[1:] {
		sum, more := &fill.Totals, r.Totals
		sum.Rejected, sum.Saved, sum.Debug = sum.Rejected+more.Rejected, sum.Saved+more.Saved, sum.Debug+more.Debug
		sum.Incomplete, sum.DeadTime, sum.Summaries = sum.Incomplete+more.Incomplete, sum.DeadTime+more.DeadTime, sum.Summaries+more.Summaries
		if len(fill.Masks) > 0 && len(r.Masks) > 0 && r.Masks[0].BeganID > 0 { // the run began unmasked, since a mask was late
			fill.Masks = append(slices.Clip(fill.Masks), MaskChange{FromID: r.Masks[0].FromID})
		}
		fill.Ended, fill.Drained, fill.Masks = r.Ended, fill.Drained && r.Drained, slices.Concat(fill.Masks, r.Masks)
	}
	return fill
}

// A Mask is the answer to `kestrel board mask` or `unmask`.
type Mask struct {
	Masked []int
	Run    uint32
	FromID uint64 `json:"from_id"`
	// Given is a time before the command was first given.
	Given time.Time
}

// A Manifest is that of `kestrel transfer`.
type Manifest struct {
	Run      struct{ Run uint32 }
	Complete bool
	Blocks   []struct {
		Block, Revision int
		State           string
		First, End      uint64
		Saved           uint64
		File, SHA256    string
		// Found is the SHA-256 of the file, as the checker read it.
		Found string
	}
	// Unlisted is the archives in the folder that the manifest does not list.
	Unlisted []string
}

// A Gap is IDs [First, End) whose fragments one readout's boards no longer had, or had no room for, at a time.
type Gap struct {
	Readout    string
	First, End uint64
	At         time.Time
	// Overflow says that the ring was full.
	Overflow bool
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
	// Moved, if not 0, is the run whose backlog was moved to it.
	Moved uint32
	// Refused says that the move failed, and did not say that it might act all the same.
	Refused bool
	// Given is a time before the command was first given, and Done is when it had returned.
	Given, Done time.Time
}

// An Action is a kind of fault.
type Action string

// The faults.
const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Wipe      Action = "wipe"
	Rollback  Action = "rollback"
	FullDisk  Action = "full_disk"
	Cut       Action = "cut"
	CutOneWay Action = "cut_one_way"
	Corrupt   Action = "corrupt"
	Absent    Action = "absent"    // killed, and then recorded absent
	MaskDead  Action = "mask_dead" // killed, and then masked
	Unplug    Action = "unplug"    // the feeder drops its connection
	BadInput  Action = "bad_input" // the feeder adds malformed messages or packets to its sound ones
	// StrandAbsent and StrandMasked cut off or pause a readout that is still fed, and end the fill without it.
	StrandAbsent Action = "strand_absent"
	StrandMasked Action = "strand_masked"
	// PowerCut kills every node, and the boards lose what they had.
	PowerCut Action = "power_cut"
	// HideResults is a power cut after which two racks have old disks. Their newer results return after the drain.
	HideResults Action = "hide_results"
	// KillMember and PauseMember keep the first of their control nodes away until the drain, and restart others meanwhile.
	KillMember  Action = "kill_member"
	PauseMember Action = "pause_member"
	// LoseLedger wipes or rolls back all of control with one rack gone, and recovers.
	LoseLedger Action = "lose_ledger"
	// ScrubAndWipe wipes a rack, and another as soon as a scrub has returned.
	ScrubAndWipe Action = "scrub_and_wipe"
	// RetireAndWipe wipes a store and another rack as soon as that store is retired.
	RetireAndWipe Action = "retire_and_wipe"
)

// What operators do.
const (
	SwitchMenu  Action = "switch_menu"
	MoveBacklog Action = "move_backlog"
	HoldStage2  Action = "hold_stage2"
	MaskBoard   Action = "mask_board"
	NextRun     Action = "next_run"
	Scrub       Action = "scrub"
	Recover     Action = "recover"
	Retire      Action = "retire"
	Free        Action = "free" // transfer --follow --free
)

// A Fault began no sooner than From, and was undone by Until.
type Fault struct {
	Do          Action
	Nodes       []string
	From, Until time.Time
	// Dispatcher says that the node was chosen because it was dispatching.
	Dispatcher bool `json:",omitempty"`
}

// A Way is how a readout is fed.
type Way string

// The ways.
const (
	Version1 Way = "v1"
	Packets  Way = "tcp"
	// Lanes is two connections that take turns. A readout waits only briefly for a late one, so no seed picks it.
	Lanes Way = "lanes"
	Ring  Way = "ring"
)

// A Session is a connection that a readout welcomed to the run.
type Session struct {
	Readout  string
	Way      Way
	Boards   beam.Boards
	Welcome  Status
	ResumeID uint64 // everything was sent from this ID on
	Refusal  uint32 // the code of the error that ended it, or 0
	Cause    string // why it ended
}

// A Status is a status message of the board protocol.
type Status struct {
	Readout    string
	At         time.Time
	Connection int // numbered from 1 within a check

	NextBlock, TakenNs, TakenID, ReleasedBelow, StopBlock, Ended uint64
}

// HasEnded reports whether the readout has ended the fill.
func (s Status) HasEnded() bool { return s.Ended > 0 }

// A Phase says under what conditions a poll was made.
type Phase string

// The phases.
const (
	During   Phase = "during"    // it may fail
	Settled  Phase = "settled"   // after the drain and a scrub
	FromCopy Phase = "from_copy" // after that, from the transferred copy and with no site
	RackDown Phase = "rack_down" // after that, and a restart of all nodes but one rack's stores
)

// A Poll is one command and its output, which may be partial if it failed.
type Poll struct {
	Command               string // blocks, decisions, lookup, events, quarantine, summaries, quarantined_summaries, export, replay, replay_files, good, lumi, lumi_of_old_files or audit
	Phase                 Phase
	From, Until           time.Time
	FirstBlock, LastBlock int // the blocks asked for
	Failed                bool
	Interrupted           bool `json:",omitempty"` // the checker ended it, since the run had drained
	Stderr                string

	Blocks    []Block    `json:",omitempty"`
	Decisions []Decision `json:",omitempty"`
	Events    []Event    `json:",omitempty"`
	Files     []File     `json:",omitempty"`
	Replays   []Replay   `json:",omitempty"`
	Lumi      []LiveTime `json:",omitempty"`
	// Violations is what an audit found, and Freed is the blocks that were listed as freed.
	Violations []string `json:",omitempty"`
	Freed      []int    `json:",omitempty"`
	// Good is the blocks of `lumi --good`, and Shown is how many blocks each run was listed with.
	Good  []int          `json:",omitempty"`
	Shown map[uint32]int `json:",omitempty"`
}

// A LiveTime is a line of `kestrel lumi`.
type LiveTime struct {
	Block, Revision int
	Events          uint64
	Live            uint64 `json:"live_events"`
	Flaws           []string
}

// A Block is a line of `kestrel blocks`.
type Block struct {
	Block       int               `json:"block"`
	First       uint64            `json:"first"`
	Last        int64             `json:"last"` // −1 in an empty block that opens a run at ID 0
	State       string            `json:"state"`
	Revision    int               `json:"revision"`
	Menu        string            `json:"menu"`
	Level       int               `json:"prescale_level"`
	Prescales   map[string]int    `json:"prescales,omitempty"`
	Events      uint64            `json:"events"`
	Rejected    uint64            `json:"rejected"`
	Saved       uint64            `json:"saved"`
	Undecided   uint64            `json:"undecided"`
	DeadTime    uint64            `json:"dead_time_events"`
	Incomplete  uint64            `json:"incomplete"`
	Passed      uint64            `json:"stage1_passed"`
	Lines       map[string]uint64 `json:"lines"`
	Streams     map[string]uint64 `json:"streams"`
	Prescaled   map[string]uint64 `json:"prescaled"`
	Unexamined  map[string]uint64 `json:"unexamined"`
	Quarantined map[string]uint64 `json:"quarantined"`
	Debug       uint64            `json:"debug"`
	Partly      uint64            `json:"partly_built"`
	Masked      []int             `json:"masked_boards,omitempty"`
	Shares      []Share           `json:"shares,omitempty"`

	Summaries       uint64            `json:"summaries,omitempty"`
	StreamSummaries map[string]uint64 `json:"stream_summaries,omitempty"`
}

// A Share is the IDs that were judged under one setting, in a block that has several.
type Share struct {
	Menu   string                         `json:"menu"`
	Level  int                            `json:"prescale_level"`
	Masked []int                          `json:"masked_boards,omitempty"`
	IDs    []struct{ First, Last uint64 } `json:"ids"`
}

// Revises reports whether a line may follow an earlier one of the same closed block. Only a block with dead time may change.
// Its revision must then rise, and once it has closed again it must have less dead time, and all its earlier decisions.
func (b Block) Revises(earlier Block) bool {
	filled := b.DeadTime < earlier.DeadTime && b.Saved >= earlier.Saved && b.Rejected >= earlier.Rejected && b.Incomplete >= earlier.Incomplete
	return earlier.DeadTime > 0 && b.Revision > earlier.Revision && (b.State == "open" || filled)
}

// Records reports whether a closed block gives the IDs from first to last that menu, level and mask.
func (b Block) Records(first, last uint64, menu string, level int, masked []int) bool {
	for _, s := range b.Shares {
		for _, r := range s.IDs {
			if r.First <= first && last <= r.Last {
				return s.Menu == menu && s.Level == level && slices.Equal(s.Masked, masked)
			}
		}
	}
	return b.Shares == nil && b.Menu == menu && b.Level == level && slices.Equal(b.Masked, masked)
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
	Stage1Lines   []string `json:"stage1_lines,omitempty"`
	Lines         []string `json:"lines,omitempty"`
	Streams       []string `json:"streams,omitempty"`
	DroppedFrom   []string `json:"dropped_from,omitempty"`
	Unexamined    []string `json:"unexamined,omitempty"`
	Partly        bool     `json:"partly_built,omitempty"`
	MissingBoards []int    `json:"missing_boards,omitempty"`
	Masked        []int    `json:"masked_boards,omitempty"`
	SelectedBy    []string `json:"selected_by,omitempty"`
	Quarantined   bool     `json:"quarantined,omitempty"`
	Summaries     []string `json:"summaries,omitempty"`
}

// An Event is a line of `kestrel events`.
type Event struct {
	ID        uint64   `json:"id"`
	Streams   []string `json:"streams"`
	Menu      string   `json:"menu"`
	Fragments int      `json:"fragments"`
	SHA256    string   `json:"sha256"`
	Stores    []string `json:"stores"`
	Masked    []int    `json:"masked_boards,omitempty"`
	// SelectedBy comes only with --quarantine.
	SelectedBy []string `json:"selected_by,omitempty"`

	// These come only with --summaries.
	Tables       map[string]int `json:"tables,omitempty"`
	FailedTables []string       `json:"failed_tables,omitempty"`
	KeptBoards   []int          `json:"kept_boards,omitempty"`
	Whole        bool           `json:"whole,omitempty"`
}

// A File is an exported raw file as the checker read it. Its events have only an ID and the SHA-256 of their bytes.
type File struct {
	Header Block
	Events []Event
	Error  string
}

// A Replay is the summary of `kestrel replay`.
type Replay struct {
	Events        int `json:"events"`
	Differing     int `json:"differing"`
	NotReplayable int `json:"not_replayable,omitempty"`
}

// Save writes the records of a check's runs as compressed JSON.
func Save(path string, runs []*Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packer := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packer).Encode(runs), packer.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) ([]*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	unpacker, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var runs []*Record
	if err := json.NewDecoder(unpacker).Decode(&runs); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return runs, nil
}

// Racks counts the racks that gave an event. One that was freed comes from a URL, which counts as both.
func (e Event) Racks(nodes []Node) int {
	racks := map[int]bool{}
	for _, store := range e.Stores {
		if strings.Contains(store, "://") {
			return 2
		}
		for _, n := range nodes {
			if n.Role == "store" && n.Name() == store {
				racks[n.Rack] = true
			}
		}
	}
	return len(racks)
}
