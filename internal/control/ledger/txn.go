package ledger

import (
	"time"

	"valmont.example/kestrel/internal/control/automask"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// termShift is the bit at which the leader's term begins in a serial number. The bits below it count within the term.
const termShift = 40

// head is the record of the state that belongs to no run, node or segment. Each field is set by one part, which its
// comment names.
type head struct {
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
	Unconfirmed       []unconfirmedChange `json:"unconfirmed,omitempty"`   // schedules
	Moved             []site.Node         `json:"moved,omitempty"`         // only up to format version 4 (upgradePlaces)
	Hosts             []int               `json:"hosts,omitempty"`         // orders: the farm nodes that host the dispatcher
	Replaced          []string            `json:"replaced,omitempty"`      // likewise
	FirstStores       int                 `json:"first_stores,omitempty"`  // members: stores from this index up get no writes until they have called
	SkippedRuns       packedSet           `json:"skipped_runs,omitzero"`   // recovery: numbers that no run of this ledger gets
	WentOnFrom        mirrorwire.Position `json:"went_on_from,omitzero"`   // recovery: the commit after which the last one to lose any went on
	RollsLostIn       uint64              `json:"rolls_lost_in,omitempty"` // recovery: the rolls of pages up to this term may be missing
	Demand            model.Demand        `json:"demand,omitzero"`         // upkeep
	model.Revocations                     // orders
}

// txn gathers the changes for the next commit. Every part of the ledger embeds it, and so shares the time, the serial
// numbers and the head record.
type txn struct {
	now    time.Time
	serial uint64
	head   head
	speaks siteversion.Range // of this leader's program
	dirty  map[string]any    // by key: the record to store, or nil to delete
	cold   map[string][]byte // likewise, for the records under ColdPrefix, which are not mirrored
}

// next returns a number above all that this or any earlier leader has used.
func (tx *txn) next() uint64 {
	tx.serial++
	return tx.serial
}

func (tx *txn) saveHead() { tx.dirty[headKey] = &tx.head }
