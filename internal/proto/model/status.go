package model

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Status is all that a control room shows. Figures from the ledger are exact.
// Those from heartbeats lag a little.
type Status struct {
	Time   time.Time `json:"time"` // when the leader made it
	Leader string    `json:"leader"`
	Alarms []Alarm   `json:"alarms"` // most severe first

	Run      *RunInfo    `json:"run,omitempty"` // the newest
	Menu     string      `json:"menu"`
	MenuName string      `json:"menu_name"`
	Masked   parcel.Set  `json:"masked_boards"`
	Parts    parts.Names `json:"parts,omitempty"` // as the leader's site file has them
	AutoMask AutoMasks   `json:"auto_mask,omitzero"`
	Level    int         `json:"prescale_level"`
	MaxLevel int         `json:"max_prescale_level"`
	// EarlyPrescales means that the prescales act before their lines run, and that events are built in two steps.
	EarlyPrescales bool `json:"early_prescales"`
	// FetchedLast names the slow readouts whose boards are fetched only for the events that need them.
	FetchedLast []string `json:"readouts_fetched_last,omitempty"`

	Rates    Rates    `json:"rates"`
	LiveTime LiveTime `json:"live_time"`
	// These are the newest run's losses. They are the nodes' counts until their blocks close, and then the ledger's.
	DeadTimeEvents   uint64            `json:"dead_time_events"`
	IncompleteEvents uint64            `json:"incomplete_events"`
	MaskedEvents     uint64            `json:"masked_events"`
	PrescaledEvents  map[string]uint64 `json:"prescaled_events,omitempty"` // by stream, as is UnexaminedEvents
	UnexaminedEvents map[string]uint64 `json:"unexamined_events,omitempty"`

	// OverflowEvents estimates the further events that a silent readout's full ring has cost, until it returns and they are counted.
	OverflowEvents uint64 `json:"overflow_events,omitempty"`
	// UnheardEvents estimates the collisions before the run's stop that no feeder has sent. They count against its live time.
	UnheardEvents uint64 `json:"unheard_events,omitempty"`
	// Fills says how much of each of the last few fills was recorded, with the newest first.
	Fills []FillRecord `json:"fills,omitempty"`

	// Loads has every resource, with the scarcest first, and Bottleneck is that first one. Both are empty while no beam
	// is dispatched.
	Loads      []Load `json:"loads,omitempty"`
	Bottleneck *Load  `json:"bottleneck"`
	// LostReleases names the stored releases of which some part has been destroyed on all its stores.
	LostReleases []string         `json:"lost_releases,omitempty"`
	Conditions   ConditionsStatus `json:"conditions,omitzero"`
	// WaitsFor names the readouts without which a run that is stopping cannot end.
	WaitsFor []string `json:"waits_for,omitempty"`
	// StageSeconds is the median time to judge an event in stages one and two, over the last few seconds, or 0 if there was none.
	StageSeconds [2]float64 `json:"stage_seconds"`
	// DimuonMeV is the masses of the muon pairs in the events that have been saved since the newest run began.
	DimuonMeV telemetry.Distribution `json:"dimuon_mass_mev"`

	Space     Space     `json:"space"`
	Residence Residence `json:"residence_ms"`
	Buffer    Buffer    `json:"buffer"`
	Backlog   Backlog   `json:"backlog"`
	Storage   Storage   `json:"storage"`

	Costs Costs `json:"costs"`
	// Transfer is nil if the site has no transfer policy.
	Transfer *TransferStatus `json:"transfer,omitempty"`

	Nodes []NodeStatus `json:"nodes"` // by role, then index
	// Metrics is the merge of the last heartbeat of every node, and counts from each process's start. Its histograms
	// include residence_us, stage1_ns, stage2_ns and dimuon_mass_mev.
	Metrics telemetry.Snapshot `json:"metrics"`
}

// Losses returns the newest run's losses.
func (s Status) Losses() Losses {
	return Losses{DeadTime: s.DeadTimeEvents, Incomplete: s.IncompleteEvents, Masked: s.MaskedEvents, Prescaled: s.PrescaledEvents, Unexamined: s.UnexaminedEvents}
}

// LiveTime is the share of events, from 0 to 1, that are neither dead time nor incomplete.
type LiveTime struct {
	Now float64 `json:"now"` // over the last few seconds
	Run float64 `json:"run"` // over the newest run; masked events count against it too
}

// Rates are per second, averaged over the last few seconds. A node that has stopped reporting adds nothing to them.
type Rates struct {
	// Known is false while no readout reports, and for a moment under a new leader.
	Known      bool    `json:"known"`
	Input      float64 `json:"input"` // events
	InputBytes float64 `json:"input_bytes"`
	Built      float64 `json:"built"`
	Parked     float64 `json:"parked"`
	StageTwo   float64 `json:"stage2"`
	Saved      float64 `json:"saved"` // as stage two decides them
	DeadTime   float64 `json:"dead_time"`
	Incomplete float64 `json:"incomplete"`
	Debug      float64 `json:"debug"` // on which an algorithm fails
	Spilled    float64 `json:"spilled"`
	Unjudged   float64 `json:"unjudged"` // parked before stage one had judged them

	Streams    map[string]float64 `json:"streams,omitempty"` // saved
	Prescaled  map[string]float64 `json:"prescaled,omitempty"`
	Unexamined map[string]float64 `json:"unexamined,omitempty"`
	Boards     map[string]float64 `json:"incomplete_by_board,omitempty"`

	// KeptBytes is what stage two saves or summarises, before compression. An event in two streams counts once there, and
	// for both in StreamBytes.
	KeptBytes   float64            `json:"kept_bytes,omitempty"`
	StreamBytes map[string]float64 `json:"stream_bytes,omitempty"`
	Summaries   map[string]float64 `json:"summaries,omitempty"` // by stream
}

// Space is the disks of the present stores that answer.
type Space struct {
	Bytes     int64   `json:"bytes"`
	FreeBytes int64   `json:"free_bytes"`
	FirstFull string  `json:"first_full,omitempty"` // the store that will be full first, at this pace
	FullInS   float64 `json:"full_in_s,omitempty"`
}

// Residence is the time from a collision to the freeing of its readout memory.
type Residence struct {
	P50    float64 `json:"p50"` // over the last few seconds
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`    // since the newest run began
	Oldest float64 `json:"oldest"` // the age of the oldest event held now
	Limit  float64 `json:"limit"`  // what the readout's memory allows
}

// PrescalesBeginAtPercent is the fill of a small buffer above which the dispatcher raises the prescales.
const PrescalesBeginAtPercent = 60

// WritersWaitAt is the fill of the buffer at which builders begin to find no room for their parcels.
const WritersWaitAt = 0.93

// MovedMark takes a fill at which something happens in a small buffer. It returns the corresponding fill of a buffer
// whose prescales begin at prescalesAt, which is as far along the way from there to WritersWaitAt.
func MovedMark(mark, prescalesAt float64) float64 {
	const small = PrescalesBeginAtPercent / 100.0
	return mark + (WritersWaitAt-mark)*max(prescalesAt-small, 0)/(WritersWaitAt-small)
}

// ParkingStopsAtPercent is the fill of its buffer at which a store takes no more events.
const ParkingStopsAtPercent = 94

// Buffer is the room for parked events on the stores that take writes.
type Buffer struct {
	Bytes     int64   `json:"bytes"`
	UsedBytes int64   `json:"used_bytes"`
	Fill      float64 `json:"fill"` // from 0 to 1, of the racks that a write needs
	FillPerS  float64 `json:"fill_per_s"`
	FullInS   float64 `json:"full_in_s,omitempty"`  // until parking stops, at this pace, if it is filling
	EmptyInS  float64 `json:"empty_in_s,omitempty"` // if it is draining
	// PrescalesAt is the fill above which prescales rise. It depends on the buffer's size and on the protected streams.
	PrescalesAt float64 `json:"prescales_at,omitempty"`
	// PrescalesInS is the time until prescales begin, at this pace, if it is filling and is still below that mark.
	PrescalesInS float64 `json:"prescales_in_s,omitempty"`
	// Stopped means that it is too full to take more events.
	Stopped bool `json:"parking_stopped,omitempty"`
}

// HeldEvents is how many of a run's events have a verdict that lacks boards, and that does not count yet.
type HeldEvents struct {
	Run    ids.Run `json:"run"`
	Events uint64  `json:"events"`
}

// Backlog is the work that is not finished, over all runs.
type Backlog struct {
	Held        bool    `json:"stage2_held"`
	Offers      int     `json:"offers"`          // buffer segments that have not won or lost yet
	Segments    int     `json:"segments"`        // buffer segments that await stage two
	Pages       int     `json:"pages,omitempty"` // files on the stores that hold the records of most of those segments, if they are many
	Suspects    int     `json:"suspects"`        // results whose suspect events await a node
	Leases      int     `json:"leases"`
	OpenBlocks  uint64  `json:"open_blocks"`
	OldestOpenS float64 `json:"oldest_open_s"` // since that block's beam time ended
	// LeftForS is by how much OldestOpenS would be less without the backlogs that wait in the spills until no fill is open.
	LeftForS float64 `json:"-"`
	// Waiting counts those of Segments that stage two may not take yet, because they lack a payload or their run is on hold.
	Waiting int `json:"waiting_segments,omitempty"`
	RunOrder
	// HeldForFeeders lists the runs that ended without their feeders, and whose last events are dead time while those may return.
	HeldForFeeders []HeldEvents `json:"held_for_feeders,omitempty"`
	// HeldByRecovery lists the runs with blocks that wait for an operator, since a recovery may have lost commits.
	HeldByRecovery []ids.Run `json:"held_by_recovery,omitempty"`
	// MayLackCommits means that confirmed commands and decisions may have been lost with the stores' disks, and that no
	// operator has checked for them since.
	MayLackCommits bool `json:"may_lack_commits,omitempty"`
	// Awaited names silent or stalled stores that may have the only result on events which a readout
	// no longer has. Their blocks stay open until these return, or are recorded absent.
	Awaited []string `json:"awaited_stores,omitempty"`
	// Stalled is the farm nodes whose leases have lately been taken back, and at which step.
	Stalled map[string]Step `json:"stalled,omitempty"`
	// RefusedMenus is the menus whose tasks have lately been kept from a node that cannot run them.
	RefusedMenus []string `json:"refused_menus,omitempty"`
}

// Step is what a stage-two task is doing.
type Step string

// The steps.
const (
	Reading    Step = "reading"
	Judging    Step = "judging"
	Writing    Step = "writing"
	Committing Step = "committing"
)

// Storage is the health of what the stores hold.
type Storage struct {
	Segments        int `json:"segments"`
	UnderReplicated int `json:"under_replicated"` // not intact on two racks of live stores that take writes
	Unreachable     int `json:"unreachable"`      // of those, with no intact copy on any live store
	Gone            int `json:"gone"`             // with every copy destroyed
	GoneBlocks      int `json:"gone_blocks"`      // of those, the archives of closed blocks
	// GoneFreed counts the destroyed archives of freed blocks, which are not in Gone. Their destination still has all that they held.
	GoneFreed int `json:"gone_freed,omitempty"`
	// Unchecked counts the older archives and paged segments that control has yet to look at after a store's silence or inventory. Until
	// it has, the counts above may be too low.
	Unchecked int `json:"unchecked"`
	// Unproved is the part of UnderReplicated that only stands for such checks. Those segments may well be on two racks.
	Unproved int `json:"unproved,omitempty"`
	// ArchiveRacks is how many racks are to hold saved events and decisions now. It is the site's archive_copies, or 2
	// while fewer than three racks can take a copy.
	ArchiveRacks int `json:"archive_racks,omitempty"`
	// ShortOfThird counts the segments that are on two racks and wait for their third copy. ScrubAwaits counts those of
	// them that the last scrub waits for, plus one until the ledger is mirrored in three racks.
	ShortOfThird int `json:"short_of_third,omitempty"`
	ScrubAwaits  int `json:"scrub_awaits,omitempty"`
	// Chores counts copies, deletions and inventories that live stores still owe.
	Chores int `json:"chores"`
	// ScrubAsked is the last scrub asked for, and Scrubbed the last that every
	// live store has finished.
	ScrubAsked uint64 `json:"scrub_asked"`
	Scrubbed   uint64 `json:"scrubbed"`
}

// KnownShort counts the segments that are known not to be on two racks.
func (s Storage) KnownShort() int { return s.UnderReplicated - s.Unproved }

// Loss says in words what is gone.
func (s Storage) Loss() string {
	if s.GoneBlocks == 0 {
		return english.Plural(s.Gone, "segment has", "segments have") + " no readable copy left, or only part of one"
	}
	return fmt.Sprintf("%s no readable copy left, which loses all that %s had decided and saved",
		english.Plural(s.Gone, "segment has", "segments have"), english.Plural(s.GoneBlocks, "closed block", ""))
}

// FreedLoss says in words what only a destination has.
func (s Storage) FreedLoss() string {
	return english.Plural(s.GoneFreed, "freed block has", "freed blocks have") + " no copy of the decisions on the stores, and only the destination has them now"
}

// Sound reports whether the given scrub, and all repair, are finished.
func (s Storage) Sound(scrub uint64) bool {
	return s.AllClear(scrub) && s.ShortOfThird+s.Chores == 0
}

// SilentAfter is how long a node may go unheard before control takes it for down.
const SilentAfter = 5 * time.Second

// NodeStatus is one node.
type NodeStatus struct {
	Name     string    `json:"name"`
	Role     site.Role `json:"role"`
	Host     string    `json:"host"`
	Rack     int       `json:"rack"`
	Standing Standing  `json:"standing"`
	Version  string    `json:"version,omitempty"` // of its program, with a hash of the executable
	Dir      string    `json:"dir,omitempty"`     // where its machine keeps the nodes' folders
	Alive    bool      `json:"alive"`
	Ready    bool      `json:"ready"`
	SilentS  float64   `json:"silent_s"`           // since it was last heard, or since this leader began
	Segments int       `json:"segments,omitempty"` // that a store holds for the ledger
	// Drain is set while the node is drained for maintenance.
	Drain Drain `json:"drain,omitzero"`
	// Obstacle is why the node is not ready, if it knows.
	Obstacle *Obstacle `json:"obstacle,omitempty"`
	// FirstBoard and Boards are those that a readout serves.
	FirstBoard int `json:"first_board,omitempty"`
	Boards     int `json:"boards,omitempty"`
	// Spares has the addresses of the spares that stand by for a readout.
	Spares []string `json:"spares,omitempty"`
	// Metrics has a few gauges and counters by name, and the counters' rates as NAME_per_s.
	Metrics map[string]float64 `json:"metrics,omitempty"`
}

// Obstacle says why a node is not ready.
type Obstacle struct {
	Cause string `json:"cause"`
	// Lasting means that waiting will not help, so a run's start fails at once.
	Lasting bool `json:"lasting,omitempty"`
}

// AllClear reports whether a scrub has finished with its third copies, and any one rack could now be lost.
func (s Storage) AllClear(scrub uint64) bool {
	return s.Scrubbed >= scrub && s.UnderReplicated+s.Unchecked+s.ScrubAwaits == 0
}
