// Package automask applies a site's policy for automatic masks to the dispatcher's evidence. It only decides. The ledger
// keeps its state, and carries its decisions out with the command that an operator would give.
package automask

import (
	"fmt"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// Who is the name under which the history records the policy's commands.
const Who = "auto_mask"

const (
	// A board *relapses* if it is masked again within this many times its wait after it was put back.
	probationWaits = 10
	// Each relapse doubles the wait, up to this many times.
	mostRelapses = 8
)

// State is what the policy remembers.
type State struct {
	// Masked has the boards that the policy has masked, and may put back. It never has a board that an operator has masked.
	Masked parcel.Set `json:"masked,omitempty"`
	// Probation has the boards that the policy has put back lately.
	Probation map[int]Probation `json:"probation,omitempty"`
}

// Probation is the record of a board that may be flapping.
type Probation struct {
	PutBack  time.Time `json:"put_back"`
	Relapses int       `json:"relapses,omitempty"`
}

// wait is how long a board must be sound before it is put back.
func (s *State) wait(policy *site.AutoMask, board int) time.Duration {
	return policy.UnmaskAfter << s.Probation[board].Relapses
}

// Decision is what to do about one report.
type Decision struct {
	Mask, Unmask parcel.Set
	// Why is the reason for Mask, in words for the history.
	Why string
	// Spared has the boards that are due to be masked, and that the policy's `never` lists or that share a dead readout with
	// such a board. Excess has those that `at_most` has no room for.
	Spared, Excess parcel.Set
}

// Decide applies the policy to a report, given the fill's readouts and all the boards that are masked.
func (s *State) Decide(policy *site.AutoMask, report nodeapi.BoardReport, readouts []site.Node, masked parcel.Set) (d Decision) {
	for board, lasted := range report.Sound {
		if s.Masked.Has(board) && lasted >= s.wait(policy, board) {
			d.Unmask = d.Unmask.Union(parcel.SetOf(board))
		}
	}
	never := parcel.SetOf(policy.Never...)
	var sick parcel.Set
	for _, readout := range readouts {
		for board := readout.FirstBoard; board < readout.FirstBoard+readout.Boards; board++ {
			if report.Sick[board] >= policy.After && !masked.Has(board) {
				sick = sick.Union(parcel.SetOf(board))
			}
		}
	}
	var reasons []string
	if d.Mask, d.Spared = sick.Minus(never), sick.Intersect(never); !d.Mask.Empty() {
		reasons = append(reasons, fmt.Sprintf("sick for %v", policy.After))
	}
	for _, dead := range report.Dead {
		if dead.For < policy.After || dead.Index < 0 || dead.Index >= len(readouts) {
			continue
		}
		readout := readouts[dead.Index]
		boards := model.BoardsOf(readout).Minus(masked)
		if !boards.Intersect(never).Empty() { // masking its other boards would make no event whole
			d.Spared = d.Spared.Union(boards)
			continue
		}
		reason := "no builder reaches " + readout.Name()
		if dead.Unfed {
			reason = "nothing feeds " + readout.Name()
		}
		d.Mask, reasons = d.Mask.Union(boards), append(reasons, reason)
	}
	// For the same reason, the boards are masked all together or not at all.
	if s.Masked.Minus(d.Unmask).Len()+d.Mask.Len() > policy.AtMost {
		d.Mask, d.Excess = "", d.Mask
	}
	d.Why = strings.Join(reasons, "; ")
	return d
}

// NoteMask records that the policy has masked boards.
func (s *State) NoteMask(policy *site.AutoMask, boards parcel.Set, now time.Time) {
	for board, p := range s.Probation {
		switch {
		case s.Masked.Has(board):
		case now.Sub(p.PutBack).Abs() > probationWaits*s.wait(policy, board):
			delete(s.Probation, board)
		case boards.Has(board):
			s.Probation[board] = Probation{p.PutBack, min(p.Relapses+1, mostRelapses)}
		}
	}
	s.Masked = s.Masked.Union(boards)
}

// NoteUnmask records that the policy has put boards back.
func (s *State) NoteUnmask(boards parcel.Set, now time.Time) {
	if s.Masked = s.Masked.Minus(boards); s.Probation == nil {
		s.Probation = map[int]Probation{}
	}
	for board := range boards.All() {
		s.Probation[board] = Probation{now.UTC(), s.Probation[board].Relapses}
	}
}

// Disown records that an operator has masked or unmasked boards. The policy forgets all that it knew of them.
func (s *State) Disown(boards parcel.Set) {
	s.Masked = s.Masked.Minus(boards)
	for board := range boards.All() {
		delete(s.Probation, board)
	}
}
