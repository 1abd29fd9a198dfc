package persist

import (
	"time"

	"valmont.example/kestrel/internal/control/automask"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// TermShift is the bit at which the leader's term begins in a serial number. The bits below it count within the term.
const TermShift = 40

// Head is the record of the state that belongs to no run, node or segment. Each field is set by one part, which its
// comment names.
type Head struct {
	ID            string `json:"id"`
	Term          uint64 `json:"term"`                   // how many leaders there have been
	OrdersVersion uint64 `json:"orders_version"`         // orders
	OrdersSum     uint64 `json:"orders_sum"`             // orders
	Menu          string `json:"menu"`                   // schedules: the version in force
	MenuOffered   bool   `json:"menu_offered,omitempty"` // schedules: nobody has chosen it
	Held          bool   `json:"held"`                   // tasks: stage two is on hold
	Scrub         uint64 `json:"scrub"`                  // allClear: the last one asked for
	// SiteVersion is set by versions. Its key must never change, since every program looks for it.
	SiteVersion siteversion.Version `json:"site_version,omitempty"`
	risk
	Masked            parcel.Set          `json:"masked,omitempty"`        // schedules
	AutoMask          automask.State      `json:"auto_mask,omitzero"`      // schedules
	Unconfirmed       []UnconfirmedChange `json:"unconfirmed,omitempty"`   // schedules
	Moved             []site.Node         `json:"moved,omitempty"`         // only up to format version 4 (upgradePlaces)
	Hosts             []int               `json:"hosts,omitempty"`         // orders: the farm nodes that host the dispatcher
	Replaced          []string            `json:"replaced,omitempty"`      // likewise
	FirstStores       int                 `json:"first_stores,omitempty"`  // members: stores from this index up get no writes until they have called
	SkippedRuns       PackedSet           `json:"skipped_runs,omitzero"`   // recovery: numbers that no run of this ledger gets
	WentOnFrom        mirrorwire.Position `json:"went_on_from,omitzero"`   // recovery: the commit after which the last one to lose any went on
	RollsLostIn       uint64              `json:"rolls_lost_in,omitempty"` // recovery: the rolls of pages up to this term may be missing
	Demand            model.Demand        `json:"demand,omitzero"`         // upkeep
	model.Revocations                     // orders
}

// Txn gathers the changes for the next commit. Every part of the ledger embeds it, and so shares the time, the serial
// numbers and the head record.
type Txn struct {
	Now    time.Time
	Serial uint64
	Head   Head
	Speaks siteversion.Range // of this leader's program
	Dirty  map[string]any    // by key: the record to store, or nil to delete
	Cold   map[string][]byte // likewise, for the records under ColdPrefix, which are not mirrored
}

func NewTxn(now time.Time, id string) *Txn {
	return &Txn{Now: now, Head: Head{ID: id}, Dirty: map[string]any{}, Cold: map[string][]byte{}}
}

// Next returns a number above all that this or any earlier leader has used.
func (tx *Txn) Next() uint64 {
	tx.Serial++
	return tx.Serial
}

func (tx *Txn) SaveHead() { tx.Dirty[HeadKey] = &tx.Head }

// risk is the part of the head record which says that stores may have lost copies.
type risk struct {
	AtRisk  bool  `json:"at_risk,omitempty"` // copies may have been lost since the last all-clear
	Unswept []int `json:"unswept,omitempty"` // the stores that may have lost them, since the last sweep
	// Lacking has those of them that are known to have lost some, or are written off.
	Lacking []Lack `json:"lacking,omitempty"`
}

// Lack says that a store cannot offer what it took until some time.
type Lack struct {
	Store int       `json:"store"`
	Until time.Time `json:"until"`
	// Away means that it is only written off, so its return settles the matter. Nothing proves that a store which has
	// lost files has them all again.
	Away bool `json:"away,omitempty"`
	// Spared is the stores that were dispensable at the time, and so share none of what it lacks. A new leader could not tell.
	Spared []int `json:"spared,omitempty"`
}

// UnconfirmedChange is a change of a fill's schedule whose commit may not be safe yet.
type UnconfirmedChange struct {
	Seq    uint64         `json:"seq"`
	Term   uint64         `json:"term"`
	Fill   ids.Fill       `json:"fill"`
	Before model.Schedule `json:"before"`
}
