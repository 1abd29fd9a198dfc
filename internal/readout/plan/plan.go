// Package plan is how the readouts agree on which
// of them dispatches and on each block's menu and prescale level.
//
// The dispatcher writes a Plan and every readout keeps it on disk. A block is
// given out only once all present readouts hold the plan that covers it. Present
// readouts are always a majority, so a later dispatcher, which first asks all of
// them, finds every plan that was ever acted on. Terms fence the earlier one:
// a readout that has promised a term answers no grant of an older one.
// Control keeps a copy, which is needed only when readouts lose their disks.
//
// The package has no I/O and no clock.
package plan

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// Term is one readout process's turn as dispatcher: from the top, a round, the
// readout's index and 24 bits of its boot number. The zero term is readout 0's.
type Term uint64

// Readout is the index of the readout that the term belongs to.
func (t Term) Readout() int { return int(t >> 24 & 0xffff) }

func (t Term) next(readout int, boot uint64) Term {
	return (t>>40+1)<<40 | Term(readout)<<24 | Term(boot&0xffffff)
}

// Stamp orders plans.
type Stamp struct {
	Term Term   `json:"term"`
	Edit uint64 `json:"edit"`
}

// Before reports whether s is the older.
func (s Stamp) Before(o Stamp) bool { return s.Term < o.Term || s.Term == o.Term && s.Edit < o.Edit }

// Setting is the menu and level of the blocks from FromBlock on.
type Setting struct {
	FromBlock uint64 `json:"from_block"`
	Menu      string `json:"menu"`
	Level     int    `json:"prescale_level"`
}

// Absence records that events are built without a readout.
type Absence struct {
	Readout int `json:"readout"`
	// FromID is the first ID that was not yet released when it was recorded.
	FromID uint64 `json:"from_id"`
	// ByOperator absences last until the operator ends them, others until the readout is back.
	ByOperator bool `json:"by_operator"`
}

// Plan is all that readouts and builders need to take a run. It is never
// changed in place: an edit copies what it touches.
type Plan struct {
	Stamp Stamp `json:"stamp"`
	// Run has the number 0 before the first run.
	Run      api.Run           `json:"run"`
	Settings []Setting         `json:"settings"` // only ever appended to within a run
	Menus    map[string][]byte `json:"menus"`    // the texts that Settings name
	Stores   []site.Node       `json:"stores"`
	Absent   []Absence         `json:"absent"`
	// StopBlock, if set, is the block at whose start the run ends.
	StopBlock uint64 `json:"stop_block"`
	// StopAgreed means that all present readouts held StopBlock, so that no later
	// dispatcher can choose another. Only then may a readout end the run, which it cannot undo.
	StopAgreed bool `json:"stop_agreed,omitempty"`
	// Unsecured means that the last setting or the stop could yet be lost with one
	// disk, and so must not be acted on.
	Unsecured bool `json:"unsecured,omitempty"`
	// Finished means that the whole run is released, and that the ledger has its blocks.
	Finished bool `json:"finished"`
}

// Active reports whether a run is being taken.
func (p *Plan) Active() bool { return p.Run.Number != 0 && !p.Finished }

// EndBlock is the block at whose start a readout is to end the run, or 0 if that is not agreed.
func (p *Plan) EndBlock(run uint32) uint64 {
	if p.Run.Number != run || !p.StopAgreed {
		return 0
	}
	return p.StopBlock
}

// Overran reports whether a readout that has got to beamNs is past the stop, so
// that its head will move back when it ends the run.
func (p *Plan) Overran(run uint32, beamNs int64) bool {
	return p.Run.Number == run && p.StopBlock != 0 && beamNs > int64(p.StopBlock)*int64(p.Run.Block)
}

// SettingOf is the setting of a block of the plan's run.
func (p *Plan) SettingOf(block uint64) Setting {
	var found Setting
	for _, s := range p.Settings {
		if s.FromBlock <= block {
			found = s
		}
	}
	return found
}

// IsAbsent reports whether events are built without the readout.
func (p *Plan) IsAbsent(readout int) bool {
	return slices.ContainsFunc(p.Absent, func(a Absence) bool { return a.Readout == readout })
}

// Record is what a readout keeps on disk.
type Record struct {
	Promised Term `json:"promised"`
	Plan     Plan `json:"plan"`
	// Informed means that a dispatcher has vouched for a plan on this disk. Until
	// then the readout may have forgotten plans and promises, so it answers no grant.
	Informed bool `json:"informed,omitempty"`
}

// Progress is how far one readout has got in a run.
type Progress struct {
	Run       uint32  `json:"run"`
	NextID    uint64  `json:"next_id"`
	BeamNs    int64   `json:"beam_ns"`
	Ended     bool    `json:"ended"`
	SpillFill float64 `json:"spill_fill"`
	Released  ids.Set `json:"released"`
}

// beyond reports whether p has events from after the other's last mark.
func (p Progress) beyond(other Progress) bool {
	return p.NextID > other.NextID && p.BeamNs > other.BeamNs
}

// Sync is the dispatcher's call to a readout, made on a timer and on any news.
// With no Term, it is a follower's inquiry.
type Sync struct {
	Term Term `json:"term"`
	// Promised is the inquirer's term, which may be one that the readout called has lost with its disk.
	Promised Term `json:"promised,omitempty"`
	// Stamp is that of the dispatcher's plan, which is attached if the readout lacks it.
	Stamp    Stamp    `json:"stamp"`
	Plan     *Plan    `json:"plan,omitempty"`
	Progress Progress `json:"progress"`
	// Vouched means that the dispatcher took the lead knowing that this readout was blank.
	Vouched bool `json:"vouched,omitempty"`
}

// Status answers a Sync, once what it says is on the readout's disk.
type Status struct {
	Promised Term `json:"promised"`
	// Stamp is that of the readout's plan, which is attached if it is the newer.
	Stamp    Stamp    `json:"stamp"`
	Plan     *Plan    `json:"plan,omitempty"`
	Progress Progress `json:"progress"`
	Blank    bool     `json:"blank,omitempty"` // its record is not Informed
}
