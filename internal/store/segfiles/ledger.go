package segfiles

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// The ledger's ID is kept in the name of an empty file, which cannot be half written
// and needs no room.
const ledgerPrefix = "ledger-"

// Ledger is the ID of the ledger that this store belongs to, or "" if it has met none.
func (s *Files) Ledger() (string, error) {
	entries, err := s.FS.List(".")
	if err != nil {
		return "", err
	}
	found := ""
	for _, e := range entries {
		if id, ok := strings.CutPrefix(e.Name, ledgerPrefix); ok && found != "" {
			return "", fmt.Errorf("the store's folder names two ledgers, %s and %s", found, id)
		} else if ok {
			found = id
		}
	}
	return url.PathUnescape(found)
}

// SetLedger durably ties the store to a ledger.
func (s *Files) SetLedger(id string) error {
	left, err := s.Ledger() // left by an attempt that failed
	if err == nil && left != "" {
		err = s.FS.Remove(ledgerPrefix + url.PathEscape(left))
	}
	if err != nil {
		return err
	}
	name := ledgerPrefix + url.PathEscape(id)
	f, err := s.FS.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), s.FS.SyncDir("."))
}
