package ledger

import (
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file keeps a fill's schedule and the orders true to each other. A change that is not yet safe
// on the stores stays out of the orders, and one that reached the dispatcher late is recorded where it began.

// unconfirmedChange is a change of a fill's schedule whose commit may not be safe yet.
type unconfirmedChange struct {
	Seq    uint64         `json:"seq"`
	Term   uint64         `json:"term"`
	Fill   ids.Fill       `json:"fill"`
	Before model.Schedule `json:"before"`
}

// beginScheduling remembers a fill's schedule before a change that has just been announced.
func (sd *schedules) beginScheduling(f *fill) {
	pending := slices.DeleteFunc(slices.Clone(sd.head.Unconfirmed), func(c unconfirmedChange) bool { return !sd.orders.commits.unannounced(c.Seq) })
	sd.head.Unconfirmed = append(pending, unconfirmedChange{sd.orders.commits.nextCommit(), sd.head.Term, f.Number, f.schedule()})
	sd.saveHead()
}

// firstUnconfirmed is the oldest change of a schedule that is not safe. Its Seq is 0 if there is none.
func (od *orders) firstUnconfirmed() unconfirmedChange {
	for _, c := range od.head.Unconfirmed {
		if od.commits.unannounced(c.Seq) {
			return c
		}
	}
	return unconfirmedChange{}
}

// withholdsFrom is the first commit whose change of a schedule must stay out of the orders, or 0. While the mirrors
// advance, the orders simply wait for it. Once they have stalled, the orders go out without it, so that it holds back nothing.
// An earlier leader's change is left out only for a stop: if this ledger was restored or recovered, the nodes may be obeying that change.
func (od *orders) withholdsFrom() uint64 {
	c := od.firstUnconfirmed()
	if c.Seq != 0 && od.commits.stalled(od.now) && (c.Term == od.head.Term || od.fills.get(c.Fill).Stop) {
		return c.Seq
	}
	return 0
}

// scheduleToOrder is a fill's schedule without the changes that are withheld.
func (od *orders) scheduleToOrder(f *fill) model.Schedule {
	for _, c := range od.head.Unconfirmed {
		if od.withheld != 0 && c.Seq >= od.withheld && c.Fill == f.Number {
			return c.Before
		}
	}
	return f.schedule()
}

// reviewWithheld revises the orders when a change must be taken out of them, or may be put back.
func (od *orders) reviewWithheld() {
	if od.withheld != od.withholdsFrom() {
		od.revise()
	}
}

// noteLate records where the changes began that the dispatcher got late, or not at all before the fill's end.
func (sd *schedules) noteLate(f *fill, report nodeapi.BlockReport) {
	if f.Ended {
		return
	}
	late := report.Late
	if known := late.KnownMasks; report.Ended && report.Total > 0 && known < len(f.Schedule.Masks) {
		late.Masks = append(slices.Clip(late.Masks), model.Delay{Due: f.Schedule.Masks[known].Begins(), Began: report.Front.NextID, Change: known})
	}
	// A later dispatcher knows only where it began a change itself. In closed blocks, the winning results have already shown where that was.
	if f.firstOpen > 0 {
		last := f.firstOpen - 1
		late.Masks, late.Menus = dueFrom(late.Masks, f.endOfClosed(last)), dueFrom(late.Menus, f.marked(last)+1)
	}
	late.Masks = slices.DeleteFunc(slices.Clone(late.Masks), func(d model.Delay) bool { return f.inClosedBlock(d.Due) })
	sd.delay(f, late)
}

// endOfClosed is the ID after a closed block, or after the volume that has it. It is 0 if the ledger has neither.
func (f *fill) endOfClosed(number uint64) uint64 {
	if v := f.volumeOf(number); v != nil {
		return v.IDs.End
	}
	if b := f.block(number); b != nil {
		return b.Range().End
	}
	return 0
}

// dueFrom leaves out the delays of changes that were due before a position.
func dueFrom(delays []model.Delay, from uint64) []model.Delay {
	return slices.DeleteFunc(slices.Clone(delays), func(d model.Delay) bool { return d.Due < from })
}

// noteJudged records that a change began late if some of a block's winning results lack it. No dispatcher can
// report that if it was replaced before it told control, and the readouts have restarted too.
func (sd *schedules) noteJudged(f *fill, block uint64, setting parcel.Setting, judged ids.Set) {
	var late model.Late
	s, marked := &f.Schedule, f.marked(block)
	moved := slices.Contains(f.runOfBlock(block).ownMoves().targets(), setting.Menu)
	if at := s.MenuAt(marked); at > 0 && s.Menus[at].Menu != setting.Menu && !moved {
		if next := lastIndex(s.Menus[:at], func(c model.MenuChange) bool { return c.Menu == setting.Menu }) + 1; next > 0 {
			late.Menus = []model.Delay{{Due: s.Menus[next].FromBlock, Began: marked + 1, Change: next}}
		}
	}
	var reachable parcel.Set // the boards of a mask and of the later ones, which may reach back
	until := uint64(math.MaxUint64)
	changes := slices.Concat([]model.MaskChange{{}}, s.Masks) // a fill begins with no mask, unless its first change is at ID 0
	for at, change := range slices.Backward(changes) {
		under := judged.Within(ids.Range{First: change.Begins(), End: until})
		reachable, until = reachable.Union(change.Boards), change.Begins()
		if len(under) == 0 || change.Boards == setting.Masked {
			continue
		}
		under = sd.explainEarly(f, block, at, setting.Masked, under)
		if change.Boards.Minus(setting.Masked).Empty() && setting.Masked.Minus(reachable).Empty() {
			under = under.Minus(f.Coverable.Set)
		}
		if next := lastIndex(changes[:at], func(c model.MaskChange) bool { return c.Boards == setting.Masked }); next >= 0 && len(under) > 0 {
			late.Masks = append(late.Masks, model.Delay{Due: s.Masks[next].Begins(), Began: under.Span().End, Change: next})
		}
	}
	sd.delay(f, late)
}

// lastIndex is the index of the last change that matches, or -1.
func lastIndex[Change any](changes []Change, matches func(Change) bool) int {
	for i, change := range slices.Backward(changes) {
		if matches(change) {
			return i
		}
	}
	return -1
}

// delay moves changes of a fill's schedule to where they began, and with them any later ones that they would pass.
func (sd *schedules) delay(f *fill, late model.Late) {
	if len(late.Menus)+len(late.Masks) == 0 {
		return
	}
	menus, masks, entries := slices.Clone(f.Schedule.Menus), slices.Clone(f.Schedule.Masks), sd.history.HistoryLen()
	for i := 1; i < len(menus); i++ {
		if began := max(beganAt(late.Menus, math.MaxInt, menus[i].FromBlock), menus[i-1].FromBlock); began > menus[i].FromBlock {
			run, block := f.place(began)
			sd.history.record("dispatcher", "menu late", fmt.Sprintf("menu %s began %d blocks late, at block %d of run %d", menus[i].Menu, began-menus[i].FromBlock, block, run))
			menus[i].FromBlock = began
		}
	}
	var earliest uint64
	for i, change := range masks {
		if earliest = max(earliest, beganAt(late.Masks, i, change.Begins())); earliest > change.Begins() {
			sd.history.record("dispatcher", "mask late", fmt.Sprintf("the mask %v was due at ID %d, and began at ID %d of run %d", change.Boards, change.FromID, earliest, f.runOfID(earliest).Number))
			masks[i].BeganID = earliest
		}
	}
	if sd.history.HistoryLen() > entries {
		f.Schedule = model.Schedule{Menus: menus, Masks: masks}
		sd.fills.save(f)
		sd.orders.revise()
	}
}

// beganAt is where a change began, given its index in the schedule and the position at which it was due.
// Menus need no index, since no two are due at one block.
func beganAt(delays []model.Delay, index int, due uint64) uint64 {
	began := due
	for _, delay := range delays {
		if delay.Due == due && index >= delay.Change {
			began = max(began, delay.Began)
		}
	}
	return began
}
