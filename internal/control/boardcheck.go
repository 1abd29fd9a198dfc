package control

import (
	"context"
	"maps"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// boardCheckPeriod is how often the leader reads the farm's samples. Readers of a run that has just ended wait for that.
const boardCheckPeriod = 250 * time.Millisecond

// checkBoards flags the blocks in which boards were stuck, as far as their samples have arrived.
func (l *leader) checkBoards() {
	var fills []model.FillToCheck
	var farm []string
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		if fills = lg.FillsToCheck(); len(fills) > 0 {
			farm = namesWhere(lg.Members(), func(m ledger.Member) bool { return m.Node.Role == site.Farm && m.Standing == model.Present })
		}
	})
	for _, found := range l.monitor.CheckBoards(fills, farm, l.snapshot, time.Now()) {
		l.apply(func(lg *ledger.Ledger, now time.Time) { lg.NoteBoards(found, now) })
	}
}

// publishUnread notes how far the check has got, once that is committed, since farm nodes drop samples on that word. Their
// heartbeats then need not wait for a commit. A ledger that may be stale says nothing.
func (l *leader) publishUnread(ctx context.Context) {
	var unread map[ids.Fill]uint64
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		if lg.MayOrder() {
			unread = lg.UnreadBlocks()
		}
	})
	if last := l.unread.Load(); unread == nil || last != nil && maps.Equal(*last, unread) {
		return
	}
	if committed, err := tell(l, caller{ctx: ctx}, &unread); err == nil {
		l.unread.Store(committed)
	}
}

// hearSamples takes a farm node's samples, and returns a reply if the node needs a receipt.
func (l *leader) hearSamples(beat *nodeapi.Heartbeat) *model.Orders {
	next, needed := l.monitor.HearSamples(beat, time.Now())
	if unread := l.unread.Load(); needed && unread != nil {
		return &model.Orders{Protocol: nodeapi.Protocol, Receipt: &model.SampleReceipt{Next: next, Unread: *unread}}
	}
	return nil
}
