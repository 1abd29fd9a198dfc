package steering

// Control checks the boards of every fill, a few seconds behind the beam (package monitor/stuck). The fill's record says how
// far that check has got, and each run's record has its flags. Flags are no part of a block's record, so they can still
// change once a block is filed or freed.

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// mostBlocksToCheck bounds the blocks that one look at a fill covers.
const mostBlocksToCheck = 4096

// BoardChecks records what control finds out about the boards, and what operators say of them (operatorflags.go).
type BoardChecks struct {
	*persist.Txn
	fills   *timeline.Fills
	answers *bulletin.Answers
	history *bulletin.History
}

func NewBoardChecks(tx *persist.Txn, fills *timeline.Fills, answers *bulletin.Answers, history *bulletin.History, checksBoards bool) *BoardChecks {
	fills.ChecksBoards = checksBoards
	return &BoardChecks{Txn: tx, fills: fills, answers: answers, history: history}
}

// first returns the state in which a new fill's check begins, or nil if the fill is to have none.
func (bc *BoardChecks) first() *model.BoardCheck {
	if !bc.fills.ChecksBoards || bc.SiteVersion() < siteversion.Third {
		return nil
	}
	return &model.BoardCheck{}
}

// FillsToCheck describes the fills whose boards are being checked. A fill has one more entry for each range of blocks that
// have gained events since they were read.
func (bc *BoardChecks) FillsToCheck() (list []model.FillToCheck) {
	for _, f := range bc.fills.List {
		describe := func(check model.BoardCheck) model.FillToCheck {
			return model.FillToCheck{
				BoardCheck: check, Fill: f.Number, Boards: f.Detector.Boards, Block: f.Block, Built: check.Read, Events: map[uint64]model.BlockEvents{},
			}
		}
		if f.BoardCheck != nil {
			state := describe(*f.BoardCheck)
			end, final := f.BlocksToCheck()
			for ; state.Built < min(end, state.Read+mostBlocksToCheck); state.Built++ {
				if b := f.BlockAt(state.Built); b != nil && !b.IsClosed() && !f.Claimed.Covers(b.Range()) {
					break
				}
				state.Events[state.Built] = f.EventsIn(state.Built)
			}
			state.Last = final && state.Built >= end
			list = append(list, state)
		}
		for _, blocks := range f.GainedBlocks() {
			state := describe(model.BoardCheck{Read: blocks.First, Checked: blocks.First, Live: blocks.First})
			for state.Last, state.Again = true, true; state.Built < min(blocks.End, state.Read+mostBlocksToCheck); state.Built++ {
				events := f.EventsIn(state.Built)
				events.Built, events.Filed = f.Gained[state.Built].Clone(), false
				state.Events[state.Built] = events
			}
			list = append(list, state)
		}
	}
	return list
}

// UnreadBlocks returns the first block whose samples have yet to be read, for each fill that is being checked.
func (bc *BoardChecks) UnreadBlocks() map[ids.Fill]uint64 {
	unread := map[ids.Fill]uint64{}
	for _, f := range bc.fills.List {
		if gained := f.GainedBlocks(); len(gained) > 0 {
			unread[f.Number] = gained[0].First
		} else if f.BoardCheck != nil {
			unread[f.Number] = f.BoardCheck.Read
		}
	}
	return unread
}

// NoteBoards records a step in the check of a fill's boards. It does so even while the ledger may be stale, since a
// recovery takes back the flags and the check's progress together.
func (bc *BoardChecks) NoteBoards(found model.BoardFindings, now time.Time) {
	bc.Now = now
	f := bc.fills.Get(found.Fill)
	if f == nil || f.BoardCheck == nil && !found.Again {
		return
	}
	for _, stuck := range found.Stuck {
		bc.fills.ChangeFlags(f, stuck.Blocks, func(flags model.BoardFlags, blocks ids.Range) model.BoardFlags {
			return flags.With(model.BoardFlag{Boards: stuck.Boards, Blocks: ids.Of(blocks), Cause: model.StuckBoard})
		})
		if stuck.Begins {
			bc.recordStuck(f, stuck.Boards, "from", stuck.Blocks.First)
		}
		if stuck.Ends {
			bc.recordStuck(f, stuck.Boards, "up to", stuck.Blocks.End-1)
		}
	}
	for _, unwatched := range found.Unwatched {
		if run, block := f.Place(unwatched.First); !bc.fills.Run(run).Flags.Unwatched.Has(block) {
			bc.history.Record("ledger", "blocks unchecked", fmt.Sprintf("from block %d of run %d on, no samples show whether the boards were live", block, run))
		}
		bc.fills.MarkUnwatched(f, unwatched)
	}
	bc.fills.NoteRead(f, found)
}

// recordStuck enters in the history the first or the last block of a period in which boards were stuck.
func (bc *BoardChecks) recordStuck(f *timeline.Fill, boards parcel.Set, edge string, number uint64) {
	subject := "board %s was"
	if boards.Len() > 1 {
		subject = "boards %s were"
	}
	run, block := f.Place(number)
	bc.history.Record("ledger", "boards flagged", fmt.Sprintf(subject+" stuck %s block %d of run %d", boards.Ranges(), edge, block, run))
}
