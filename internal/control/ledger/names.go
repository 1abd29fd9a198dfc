package ledger

// These are the names from the ledger's own packages that its callers need. No caller imports those packages.

import (
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
	"valmont.example/kestrel/internal/siteversion"
)

type (
	ClockSteps    = timeline.ClockSteps
	HistogramEdit = bulletin.HistogramEdit
	Judging       = steering.Judging
	MaskOrder     = steering.MaskOrder
	Member        = roster.Member
	Obstacle      = upkeep.Obstacle
)

const (
	ColdPrefix  = persist.ColdPrefix
	SilentAfter = tracker.SilentAfter
)

var ErrAgain = catalog.ErrAgain

// StoredSiteVersion returns the version in a ledger's records, or 0.
func StoredSiteVersion(stored map[string][]byte) siteversion.Version {
	return persist.StoredSiteVersion(stored)
}
