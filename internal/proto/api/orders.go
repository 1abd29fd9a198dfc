package api

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Fill describes a fill, as the nodes' orders give it.
type Fill struct {
	Number ids.Fill `json:"run"` // from 1
	Period
}

// Run describes a run, as users see it. A run is a range of one fill's blocks.
type Run struct {
	Number ids.Run `json:"run"` // from 1
	Period
}

// Period has the settings and the state of a period of data taking, which is either a fill or a run.
type Period struct {
	Start    time.Time       `json:"start"` // the moment of beam time 0
	Block    time.Duration   `json:"block_ns"`
	External bool            `json:"external"`          // boards feed the readouts; no generator runs
	Detector Detector        `json:"detector,omitzero"` // zero in runs that earlier releases took
	Rate     float64         `json:"rate"`
	Beam     []profile.Phase `json:"beam,omitempty"` // none: constant until stopped
	Menu     string          `json:"menu"`           // in force when the run started
	Level    int             `json:"prescale_level"` // in force when the run started; only earlier releases set it
	Stop     bool            `json:"stop"`           // an operator asked for the end
	Ended    bool            `json:"ended"`          // the ledger has the range of its last block
	// StopBlock, if set, is the block at whose start the fill is to end. Only readouts set it, in their own copy.
	StopBlock uint64 `json:"stop_block,omitempty"`

	// Faults are what the synthetic detector does to its boards.
	Faults []profile.BoardFault `json:"board_faults,omitempty"`
	// Scenario is the synthetic detector's, as YAML, from which an audit makes the events again.
	Scenario string `json:"scenario,omitempty"`
}

// Detector is the boards of one run, and how they were cabled to its readouts.
type Detector struct {
	Boards int `json:"boards"`
	// Cabling is how many boards each readout serves. Readout 0 has the first ones, and so on.
	Cabling []int `json:"cabling"`
}

// DetectorOf is the detector that a site has today.
func DetectorOf(s *site.Site) (d Detector) {
	for _, n := range s.Of(site.Readout) {
		d.Boards, d.Cabling = d.Boards+n.Boards, append(d.Cabling, n.Boards)
	}
	return d
}

// StartOn is Start with a reading of now's monotonic clock, so that beam time
// counted from it is not moved by later steps of the wall clock.
func (p Period) StartOn(now time.Time) time.Time { return now.Add(p.Start.Sub(now.Round(0))) }

// Orders is all that a node has to follow. Treat it as read-only.
type Orders struct {
	// Version rises when anything below changes, and under each new leader. See also Epoch. It is 0 only in a reply
	// that has no orders, and serves to bring Revocations or Renumber.
	Version uint64 `json:"version"`
	// Renumber tells a farm node the number by which control knows its address.
	Renumber *int `json:"renumber,omitempty"`
	// Protocol is that of the control node which gave the orders.
	Protocol int `json:"protocol,omitempty"`
	// Ledger is the ledger's ID. It is empty while a new ledger cannot tell whether it stands in for one that is lost.
	Ledger string `json:"ledger,omitempty"`
	Fill   *Fill  `json:"run,omitempty"` // the newest
	// Open is the fill that has not ended, if there is one. Orders that an earlier release stored can have two, oldest first.
	Open []OpenFill `json:"open,omitempty"`
	Menu string     `json:"menu"` // empty until a menu is put in force
	// Menus has, by version, the texts of the first NamedMenus, as far as a MenuBudget admits them.
	Menus map[string]MenuText `json:"menus,omitempty"`
	// Masked is the boards that the next fill will begin without.
	Masked parcel.Set `json:"masked,omitempty"`
	// Late is the fills that have ended and that some readout still holds, oldest first.
	Late []LateFill `json:"late,omitempty"`
	// Lost is the fills that some readout still holds, and that a recovery has gone on without. Nothing of them is built.
	Lost []ids.Fill `json:"lost,omitempty"`
	// Hosts is the farm nodes that host the dispatcher. They precede the readouts in the order of succession.
	Hosts []site.Node `json:"hosts,omitempty"`
	// Succession is the order in which the readouts take over as dispatcher.
	Succession []int `json:"succession,omitempty"`
	// Moved is the readouts that run on spare machines.
	Moved []site.Node `json:"moved,omitempty"`
	// Stores take writes. A silent store stays listed, since writers notice
	// silence sooner than control does, and may reach what control cannot.
	Stores []site.Node `json:"stores"`
	// AllStores adds those being retired, which are still read from.
	AllStores []site.Node `json:"all_stores"`
	Absent    []int       `json:"absent,omitempty"`  // readouts that an operator recorded absent
	Retired   []int       `json:"retired,omitempty"` // farm nodes that are to be given no work
	Revocations
}

// Heartbeat says that a node is alive. It also makes a farm node that is not in
// the site file a member; a store joins by its first StoreSync.
type Heartbeat struct {
	Node    site.Node          `json:"node"`
	Boot    uint64             `json:"boot"`    // differs for each start of the process
	Program string             `json:"program"` // its version, and a hash of its executable
	Ready   bool               `json:"ready"`   // a run may start
	Metrics telemetry.Snapshot `json:"metrics"`
	Seen    uint64             `json:"seen"` // Version of the last Orders received
	// Knows is the epoch of the newest orders that a readout or farm node has had, from anyone.
	Knows Epoch `json:"knows,omitzero"`
	// Obstacle is why the node is not ready, if it knows.
	Obstacle *Obstacle `json:"obstacle,omitempty"`
	// ClockNs is the node's clock, since 1970.
	ClockNs int64 `json:"clock_ns,omitempty"`
	// Leftovers is the fills that have ended, and that a readout holds until it knows that all of its IDs have results.
	Leftovers []ids.Fill `json:"leftovers,omitempty"`
	// FillsEnded is the number up to which a readout knows that all fills have ended. It has done with those that are no Leftovers.
	FillsEnded ids.Fill `json:"fills_ended,omitempty"`
	// Lacked is the IDs, by fill, for which a readout has answered that it has nothing. It may have a few more.
	Lacked map[ids.Fill]ids.Set `json:"lacked,omitempty"`
	// WroteTo is the stores, by index, that have synced a farm node's parcels since its last heartbeat.
	WroteTo []int `json:"wrote_to,omitempty"`
	// Revocations is the node's copy, for a ledger that has lost its own. It is nil if the node has none.
	Revocations *Revocations `json:"revocations,omitempty"`
	// Heeds is the RevokedAt of the leader's list that the node last had confirmed.
	Heeds    int64 `json:"heeds,omitempty"`
	Protocol int   `json:"protocol,omitempty"`
	// Layout is the cabling in the node's site file.
	Layout Layout `json:"layout,omitzero"`
	// Ledger is the ID of the ledger that a store's disk belongs to, if any.
	Ledger string `json:"ledger,omitempty"`
	// Dir is where the node's machine keeps the nodes' folders.
	Dir string `json:"dir,omitempty"`
	// Spare means that the node is not at the address that its site file gives it.
	Spare bool `json:"spare,omitempty"`
	// Fed means that a feeder is connected to the readout over TCP.
	Fed bool `json:"fed,omitempty"`
	// Refused means that control has told this process that another is running in its place.
	Refused bool `json:"refused,omitempty"`
	// Loads is the dispatcher's estimate for each resource, the scarcest first. Other nodes leave it empty.
	Loads []Load `json:"loads,omitempty"`
	// TurnedAway names the nodes whose heartbeats came to this control node since its last one, although it does not lead.
	TurnedAway []string `json:"turned_away,omitempty"`
}

// Heartbeat returns the orders, or nil if their Version is still beat.Seen.
func (c *Client) Heartbeat(ctx context.Context, beat Heartbeat) (*Orders, error) {
	beat.Protocol = Protocol
	return call(ctx, c, CallHeartbeat, beat, 0)
}

// BlockCut is what the readout fixed when a block opened and closed.
type BlockCut struct {
	Block uint64 `json:"block"`
	First uint64 `json:"first"`
	End   uint64 `json:"end"` // the next block's First; equal to First if the block is empty
	Menu  string `json:"menu"`
	Level int    `json:"prescale_level"`
}

// Range is the block's IDs.
func (c BlockCut) Range() ids.Range { return ids.Range{First: c.First, End: c.End} }

// BlockReport gives consecutive blocks whose beam time is over. The ledger skips
// those that it has, and ignores any after a gap, so an empty report asks where
// to go on from.
type BlockReport struct {
	Fill   ids.Fill   `json:"run"`
	Blocks []BlockCut `json:"blocks"`
	Ended  bool       `json:"ended"` // the fill ends once the ledger has Total blocks
	Total  uint64     `json:"total"`
	Front  Front      `json:"front,omitzero"`
	// Late is repeated in every report until the orders show where the late changes really began.
	Late Late `json:"late,omitzero"`
	// Skipped is the readouts that events are being built without.
	Skipped []int `json:"skipped,omitempty"`
	// Outvoted comes with the end. It is the readouts whose own ends were outvoted.
	Outvoted []int `json:"outvoted,omitempty"`
}

// MaxBlockCuts is how many new blocks the ledger takes from one report.
const MaxBlockCuts = 2048

// ReportBlocks returns the first block that the ledger lacks.
func (c *Client) ReportBlocks(ctx context.Context, report BlockReport) (next uint64, err error) {
	return call(ctx, c, CallReportBlocks, report, 0)
}
