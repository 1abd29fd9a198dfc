package persist

import (
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
)

// SiteVersion is the version whose formats the ledger may write. It is 0 until a new ledger is known to be current.
func (tx *Txn) SiteVersion() siteversion.Version { return tx.Head.SiteVersion }

// Needs refuses a feature until the site has reached the version that brings it. The feature is named as the subject of a
// sentence, such as "a menu with histograms".
func (tx *Txn) Needs(version siteversion.Version, feature string) error {
	switch now := tx.Head.SiteVersion; {
	case now >= version:
		return nil
	case now == 0:
		return errNoSiteVersion
	default:
		return rpc.ErrSiteVersion.With("%s needs site version %d, and the site is at version %d; upgrade every node, and then give `kestrel upgrade finish`", feature, version, now)
	}
}

var errNoSiteVersion = rpc.ErrNotReady.With("the site has no version until control has heard from its stores")

// BeginSiteVersion gives a version to a ledger that has just proved current, if it has none. A new site has nothing to go
// back to, and gets the newest. A site from before there were versions gets the oldest. This must not be done sooner,
// because an empty ledger may only stand in for one that is lost, halfway through an upgrade.
func (tx *Txn) BeginSiteVersion(isNew bool) {
	if tx.Head.SiteVersion != 0 {
		return
	}
	tx.Head.SiteVersion = tx.Speaks.Oldest
	if isNew {
		tx.Head.SiteVersion = tx.Speaks.Newest
	}
	tx.SaveHead()
}
