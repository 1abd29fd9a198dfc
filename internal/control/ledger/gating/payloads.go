package gating

// This file keeps the record of which payload is valid for which blocks. Package conditions defines the terms. The
// payloads' bytes are kept as releases are (catalog/releases.go), blockpayloads.go says which payloads a block gets, gates.go
// decides when it may be judged, and steering/calibrating.go has the commands.

import (
	"fmt"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/validity"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const ValidPrefix = "valid/"

// Payloads is the table of the payloads' ranges.
type Payloads struct {
	*persist.Txn

	Table        validity.Table
	LastFallback model.PayloadRange
}

func NewPayloads(tx *persist.Txn) *Payloads {
	return &Payloads{Txn: tx, Table: validity.Table{}}
}

func rangeKey(r model.PayloadRange) string {
	return fmt.Sprintf("%s%s/%016x", RangesOfRun(r.Run), r.Name, r.Blocks.First)
}

// RangesOfRun begins the keys of a run's ranges.
func RangesOfRun(run ids.Run) string { return fmt.Sprintf("%s%08x/", ValidPrefix, uint32(run)) }

func (pl *Payloads) Load(key string, r *model.PayloadRange) error {
	if key != rangeKey(*r) {
		return timeline.ErrOutOfPlace
	}
	pl.Table[r.Name] = append(pl.Table[r.Name], *r)
	pl.noteFallback(*r)
	return nil
}

// Set enters and stores a range, in place of whatever its blocks had.
func (pl *Payloads) Set(r model.PayloadRange) {
	r.Added = pl.Now.UTC()
	removed, added := pl.Table.Set(r)
	for _, old := range removed {
		pl.Dirty[rangeKey(old)] = nil
	}
	for _, r := range added {
		pl.Dirty[rangeKey(r)] = r
		pl.noteFallback(r)
	}
}

func (pl *Payloads) noteFallback(r model.PayloadRange) {
	if r.State == model.FellBack && !r.Added.Before(pl.LastFallback.Added) {
		pl.LastFallback = r
	}
}
