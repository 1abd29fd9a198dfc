package ledger

import (
	"maps"

	"valmont.example/kestrel/internal/proto/api"
)

// ColdPrefix begins the keys of the records that Open does not need. They sort
// after all others, and are fetched one at a time through Config.Read.
const ColdPrefix = "~"

const (
	// maxOpenPages bounds the catalog's pages that one commit reads and writes.
	maxOpenPages = 64
	// filingPause is the number of pending changes at which filing waits for a commit.
	filingPause = 16_384
)

// cold is the way to the cold records. It keeps those that may not be stored yet.
type cold struct {
	read              func(key string) ([]byte, error)
	fresh, committing map[string][]byte
}

func (c *cold) put(key string, record []byte) { c.fresh[key] = seal(key, record) }

// commit adds the fresh records to puts. Those of the commit before are stored by now.
func (c *cold) commit(puts map[string][]byte) {
	maps.Copy(puts, c.fresh)
	c.committing, c.fresh = c.fresh, map[string][]byte{}
}

// getCold fetches and decodes a cold record.
func getCold[Record any](c *cold, key string, decode func([]byte) (Record, error)) (record Record, err error) {
	value := c.fresh[key]
	if value == nil {
		value = c.committing[key]
	}
	if value == nil {
		value, err = c.read(key)
	}
	if err == nil {
		value, err = unseal(key, value)
	}
	if err == nil {
		record, err = decode(value)
	}
	if err != nil {
		return record, api.ErrConflict.With("ledger record %s cannot be read: %v", key, err)
	}
	return record, nil
}

// file does one tick's share of moving finished work out of memory, and of bringing
// back the archives that need repair.
func (l *Ledger) file() {
	if l.Pending() >= filingPause {
		return
	}
	l.checkPages()
	l.fileArchives()
	l.fileBlocks()
}
