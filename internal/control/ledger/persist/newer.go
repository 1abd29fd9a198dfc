package persist

// A leader that went on with a record which it understood only in part would drop the rest when it next saved the record,
// and might delete what the rest protects. So such a ledger is not opened at all. Nor is it taken for a damaged one, which
// a recovery would pass over in favour of an older copy.

import (
	"encoding/json"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/siteversion"
)

// ErrOtherProgram marks an error about records that are intact, and that this program must not act on.
var ErrOtherProgram = errors.New("the ledger is intact, but needs another version of Kestrel")

// StoredSiteVersion returns the version in a ledger's records, or 0. It reads only that one field of the head, since a later
// version may have changed all else.
func StoredSiteVersion(stored map[string][]byte) siteversion.Version {
	var h struct {
		SiteVersion siteversion.Version `json:"site_version"`
	}
	text, _ := Unseal(HeadKey, stored[HeadKey])
	if json.Unmarshal(text, &h) != nil {
		return 0 // loading the head reports what is wrong with it
	}
	return h.SiteVersion
}

// CheckSiteVersion refuses the records of a site whose version is later than any that the program speaks.
func CheckSiteVersion(stored map[string][]byte, speaks siteversion.Range) error {
	if v := StoredSiteVersion(stored); v > speaks.Newest {
		return fmt.Errorf("%w: %w", ErrOtherProgram, speaks.Check(v))
	}
	return nil
}
