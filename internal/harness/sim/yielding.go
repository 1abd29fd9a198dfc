package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Dead time is no decision, and this file says when it may yield. In each case the ledger hears just what it would hear
// if a released result had come back from lost disks, so it must not delete what turns up.

// yields is what lets an event's dead time give way to a verdict.
type yields struct {
	attempted bool // a verdict other than dead time has left a builder
	// outrun means that one had done so when a reader was told that the event's block may open again, and that two racks
	// had lost data, or it lies past the end of a run that may have finished without a readout.
	outrun bool
	// atStart means that one was on the disk of a store as that started, as if it had been put back there, and that
	// stores in two racks had restarted or lost data, or the readouts had ended before it. That lets it be kept, and no more.
	atStart bool
	// deferred means that it was released without some boards, and is dead time while a whole result may return.
	deferred bool
	yielded  bool // a reader has been given its verdict since its block was last shown as closed
}

// harm records that a store loses data. The ledger may pair that with another rack's loss only if it has yet to hear of that.
func (m *machine) harm() {
	unheard := func(o *machine) bool { return o.lossUnheard && o.node.Rack != m.node.Rack }
	m.lossesPaired = m.lossesPaired || slices.ContainsFunc(m.stores, unheard)
	m.lossUnheard, m.harmed = true, m.harmed|1<<m.node.Rack
}

// started is called with a store that starts.
func (c *checker) started(m *machine) {
	if m.hasStarted {
		c.w.restarted |= 1 << m.node.Rack
	}
	m.hasStarted = true
	shaken := (c.w.restarted | c.w.harmed).two()
	d := m.storeDisk
	for _, entry := range d.list(segment.Buffer) {
		file := path.Join(segment.Buffer.String(), entry.Name)
		parcels := d.unsealedParcels(file)
		if id, sealed := sealedAs(file); sealed {
			parcels = segment.Salvage(id.Name, slices.Clone(d.files.Stored(file))).Parcels
		}
		for _, records := range parcels {
			if p := c.parcels[string(records)]; p != nil {
				c.eachEvent(p.sheet, func(id uint64, v parcel.Verdict, e *history) {
					e.atStart = e.atStart || lossOf(v) < allLost && (shaken || c.mayEndShort(p.sheet.Fill, id))
				})
			}
		}
	}
}

// reopens reports whether a block that was shown as closed may open again. If so, it takes back its dead time.
func (c *checker) reopens(b model.Block) bool {
	var dead []*history
	for id := b.First; id < b.End; id++ {
		if e := c.event(ids.Fill(b.Run), id); e.lost == allLost || e.yielded {
			dead = append(dead, e)
		}
	}
	if b.State != model.Damaged || !b.Reopenable || !slices.ContainsFunc(dead, (*history).mayYield) {
		return false
	}
	c.w.seen["block reopened"]++
	for _, e := range dead {
		e.decided = e.decided && e.lost < allLost
	}
	return true
}

func (e *history) mayYield() bool { return e.outrun || e.deferred }

// yieldTo takes back an event's dead time for a verdict, if it may yield. The verdict's segment can be shown with
// another of its blocks first.
func (e *history) yieldTo(v parcel.Verdict) {
	if e.lost == allLost && lossOf(v) < allLost && e.mayYield() {
		e.decided, e.yielded = false, true
	}
}

// defers reports whether a released event may be dead time for now. It must have lacked boards, stores in two racks
// must have lost data with no all-clear in between that the ledger can trust, and the reader must be told that its block is not final.
func (c *checker) defers(s *parcel.Sheet, v parcel.Verdict, e *history) bool {
	if v.Reason != parcel.DeadTime || e.worst == nothingLost && len(e.covered) == 0 || !c.blocks[blockRef{s.Fill, s.Block}].Reopenable ||
		!c.w.lossesPaired && (!c.w.harmed.two() || !c.w.quorum.tampered) {
		return false
	}
	c.w.seen["deferred verdict"]++
	e.deferred, c.deferring = true, append(c.deferring, e)
	return true
}

func (c *checker) stillDefers() bool {
	return slices.ContainsFunc(c.deferring, func(e *history) bool { return e.lost == allLost })
}

// closeDeferred does what the manual says for lost disks that will not return: it closes the damaged blocks that the
// history lists.
func (c *checker) closeDeferred(s survey, l *ledger.Ledger, now time.Time) (_ rpc.None, err error) {
	for _, b := range s.blocks {
		lists := func(c model.Change) bool {
			return c.Action == "verdicts deferred" && strings.HasPrefix(c.Detail, fmt.Sprintf("run %d, block %d:", b.Run, b.Block))
		}
		if b.State == model.Damaged && b.Reopenable && slices.ContainsFunc(l.History(0), lists) {
			for id := b.First; id < b.End; id++ {
				c.event(b.Fill, id).closedByOperator = true
			}
			err = errors.Join(err, l.CloseBlock("sim", userapi.CloseBlock{Run: b.Run, Block: b.Block}, now))
		}
	}
	return rpc.None{}, err
}

// beatsAVerdict reports whether a segment must be kept, since it may have been put back and is better than what counts.
func (c *checker) beatsAVerdict(id segment.ID) (beats bool) {
	for _, p := range c.segments[id].content {
		whole := p.Sheet.Graded(parcel.Firm)
		c.eachEvent(&p.Sheet, func(event uint64, v parcel.Verdict, e *history) {
			better := lossOf(v) < e.lost || e.shownDead && lossOf(v) < allLost || whole.Has(event) && slices.Contains(e.covered, e.setting.Masked)
			beats = beats || id.Kind == segment.Buffer && e.atStart && better
		})
	}
	return beats
}
