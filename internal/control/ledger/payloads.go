package ledger

// This file keeps the record of which payload is valid for which blocks. Package conditions defines the terms. The
// payloads' bytes are kept as releases are (releases.go), blockpayloads.go says which payloads a block gets, gates.go
// decides when it may be judged, and calibrating.go has the commands.

import (
	"fmt"

	"valmont.example/kestrel/internal/control/validity"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const validPrefix = "valid/"

// payloads is the table of the payloads' ranges.
type payloads struct {
	*txn

	table        validity.Table
	lastFallback model.PayloadRange
}

func rangeKey(r model.PayloadRange) string {
	return fmt.Sprintf("%s%s/%016x", rangesOfRun(r.Run), r.Name, r.Blocks.First)
}

// rangesOfRun begins the keys of a run's ranges.
func rangesOfRun(run ids.Run) string { return fmt.Sprintf("%s%08x/", validPrefix, uint32(run)) }

func (pl *payloads) load(key string, r *model.PayloadRange) error {
	if key != rangeKey(*r) {
		return errOutOfPlace
	}
	pl.table[r.Name] = append(pl.table[r.Name], *r)
	pl.noteFallback(*r)
	return nil
}

// set enters and stores a range, in place of whatever its blocks had.
func (pl *payloads) set(r model.PayloadRange) {
	r.Added = pl.now.UTC()
	removed, added := pl.table.Set(r)
	for _, old := range removed {
		pl.dirty[rangeKey(old)] = nil
	}
	for _, r := range added {
		pl.dirty[rangeKey(r)] = r
		pl.noteFallback(r)
	}
}

func (pl *payloads) noteFallback(r model.PayloadRange) {
	if r.State == model.FellBack && !r.Added.Before(pl.lastFallback.Added) {
		pl.lastFallback = r
	}
}
