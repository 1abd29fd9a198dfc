package nodeapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Heartbeat says that a node is alive. It also makes a farm node that is not in
// the site file a member; a store joins by its first StoreSync.
type Heartbeat struct {
	Node    site.Node          `json:"node"`
	Boot    uint64             `json:"boot"`    // differs for each start of the process
	Program string             `json:"program"` // its version, and a hash of its executable
	Ready   bool               `json:"ready"`   // a run may start
	Metrics telemetry.Snapshot `json:"metrics"`
	Seen    uint64             `json:"seen"` // Version of the last Orders received
	// PackedMetrics takes the place of Metrics on the way to control, from site version 3 on.
	PackedMetrics []byte `json:"packed_metrics,omitempty"`
	// Knows is the epoch of the newest orders that a readout or farm node has had, from anyone.
	Knows model.Epoch `json:"knows,omitzero"`
	// Obstacle is why the node is not ready, if it knows.
	Obstacle *model.Obstacle `json:"obstacle,omitempty"`
	// ClockNs is the node's clock, since 1970.
	ClockNs int64 `json:"clock_ns,omitempty"`
	// KeptTime is the beam time, if this process saw the newest fill ordered.
	KeptTime model.KeptTime `json:"kept_time,omitzero"`
	// Leftovers is the fills that have ended, and that a readout holds until it knows that all of its IDs have results.
	Leftovers []ids.Fill `json:"leftovers,omitempty"`
	// Awaited is one of the Leftovers, or 0. The readout has nothing more of that fill, and holds it only in case its feeders come back.
	Awaited ids.Fill `json:"awaited,omitempty"`
	// FedFill is a readout's newest fill, unless the readout has restarted during that fill and has had no feeder since.
	FedFill ids.Fill `json:"fed_fill,omitempty"`
	// FillsEnded is the number up to which a readout knows that all fills have ended. It has done with those that are no Leftovers.
	FillsEnded ids.Fill `json:"fills_ended,omitempty"`
	// HeldVersion is the version of the orders that a readout follows. Unlike Seen, it outlasts a restart.
	HeldVersion uint64 `json:"held_version,omitempty"`
	// Lacked is the IDs, by fill, for which a readout has answered that it has nothing. It may have a few more.
	Lacked map[ids.Fill]ids.Set `json:"lacked,omitempty"`
	// Unreached is the readouts, by index, to which a farm node has no connection.
	Unreached []int `json:"unreached,omitempty"`
	// Workers is how many events a farm node judges at once.
	Workers int `json:"workers,omitempty"`
	// ReleaseRoom is how many bytes of releases a farm node can hold in memory at once. An earlier program does not say.
	ReleaseRoom int64 `json:"release_room,omitempty"`
	// WroteTo is the stores, by index, that have synced a farm node's parcels since its last heartbeat.
	WroteTo []int `json:"wrote_to,omitempty"`
	// Samples is a farm node's evidence that the boards were live.
	Samples SampleReport `json:"samples,omitzero"`
	// Revocations is the node's copy, for a ledger that has lost its own. It is nil if the node has none.
	Revocations *model.Revocations `json:"revocations,omitempty"`
	// TrustsList means that a store serves users by that copy, since a leader has lately confirmed it.
	TrustsList bool `json:"trusts_list,omitempty"`
	// Heeds is the RevokedAt of the leader's list that the node last had confirmed.
	Heeds    int64 `json:"heeds,omitempty"`
	Protocol int   `json:"protocol,omitempty"`
	// Speaks is the site versions that the node's program speaks.
	Speaks siteversion.Range `json:"speaks,omitzero"`
	// SiteVersion is the latest that the node knows of the site's version.
	SiteVersion siteversion.Notice `json:"site_version,omitzero"`
	// Layout is the cabling in the node's site file.
	Layout Layout `json:"layout,omitzero"`
	// ReadoutsSum is SumOfReadouts for the readouts in the node's site file.
	ReadoutsSum uint64 `json:"readouts_sum,omitempty"`
	// Ledger is the ID of the ledger that a store's disk belongs to, if any.
	Ledger string `json:"ledger,omitempty"`
	// Dir is where the node's machine keeps the nodes' folders.
	Dir string `json:"dir,omitempty"`
	// Spare means that the node is not at the address that its site file gives it.
	Spare bool `json:"spare,omitempty"`
	// Fed means that a feeder is connected to the readout over TCP, or has just been sent away.
	Fed bool `json:"fed,omitempty"`
	// Backlog is the beam time that a readout's unreleased events span, in memory or spilled.
	Backlog time.Duration `json:"backlog_ns,omitempty"`
	// Opening means that a readout has yet to open the fills on its disk, and so does not know its Backlog.
	Opening bool `json:"opening,omitempty"`
	// Refused means that control has told this process that another is running in its place.
	Refused bool `json:"refused,omitempty"`
	// Loads is the dispatcher's estimate for each resource, the scarcest first. Other nodes leave it empty.
	Loads []model.Load `json:"loads,omitempty"`
	// Builders is the farm nodes, by index, that have lately spoken to the dispatcher. Other nodes leave it empty.
	Builders ids.Set `json:"builders,omitempty"`
	// NoBuilders means that the node dispatches, hears most readouts, and has no such farm node.
	NoBuilders bool `json:"no_builders,omitempty"`
	// TurnedAway names the nodes whose heartbeats came to this control node since its last one, although it does not lead.
	TurnedAway []string `json:"turned_away,omitempty"`
}

// Heartbeat returns the orders, or nil if their Version is still beat.Seen.
func (c *Client) Heartbeat(ctx context.Context, beat Heartbeat) (*model.Orders, error) {
	beat.Protocol, beat.Speaks = Protocol, siteversion.Spoken()
	if c.Notice().Version >= siteversion.Third {
		beat.Metrics, beat.PackedMetrics = telemetry.Snapshot{}, beat.Metrics.Pack()
	}
	return c.heartbeats.Do(ctx, c.conn, CallHeartbeat, beat)
}

// Unpack restores the Metrics of a heartbeat that has arrived.
func (h *Heartbeat) Unpack() (err error) {
	if h.PackedMetrics != nil {
		h.Metrics, err = telemetry.Unpack(h.PackedMetrics)
		h.PackedMetrics = nil
	}
	return err
}

// Introduce sends one heartbeat by itself, and gives up when ctx ends. It serves only to have control hear of the node's
// program, and the client of the site's version.
func (c *Client) Introduce(ctx context.Context, beat Heartbeat) error {
	beat.Protocol, beat.Speaks = Protocol, siteversion.Spoken()
	_, err := rpc.Do(ctx, c.conn, CallHeartbeat, beat, 0) // a refusal has the site's version too
	return err
}

// Notice returns what control has told this client of the site's version.
func (c *Client) Notice() siteversion.Notice { return c.conn.Notice() }
