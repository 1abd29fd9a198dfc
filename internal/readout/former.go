package readout

// A place can move while its holder has events that nobody else has. Builders know only the new holder, so that passes
// their grants for those events on to the former one. While the former holder does not answer, the dispatcher is told to
// leave the events in the other readouts' spills (journal/a-backlog-on-a-former-holder.md).

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// askFormerEvery is how often a former holder is asked whether it is there, while it may be needed.
const askFormerEvery = 100 * time.Millisecond

// answersWithin is how long a former holder must have sent nothing before a forced stop or an operator gives it up. On a slow
// link, the pieces that it has sent can hold up its next answer for a while.
const answersWithin = merge.AbsentPatience

var everyID = ids.Range{End: math.MaxUint64}

// formerHolder follows the machine that has left a backlog to this readout, if any has. It is safe for concurrent use.
type formerHolder struct {
	node.Env
	buffers Buffers
	state   *atomic.Pointer[follower.State]
	news    pace.WakeUp // the orders have changed
	// answering and writtenOff are the record for which the machine is answering, or has been silent for write_off_after.
	answering, writtenOff atomic.Pointer[model.LeftBacklog]
	awaited               *telemetry.Gauge
	// relayedAt is when some bytes of an answer to a builder's grant last came.
	relayedAt atomic.Pointer[time.Time]
}

func newFormerHolder(env node.Env, buffers Buffers, state *atomic.Pointer[follower.State]) *formerHolder {
	return &formerHolder{Env: env, buffers: buffers, state: state, news: pace.NewWakeUp(), awaited: env.Metrics.Gauge("backlog_elsewhere")}
}

func (f *formerHolder) left() *model.LeftBacklog { return f.state.Load().Orders.LeftBacklogFor(f.Node) }

func sameBacklog(a, b *model.LeftBacklog) bool {
	return a != nil && b != nil && a.At.SameAddress(b.At) && a.Fill == b.Fill && a.Blocks == b.Blocks
}

func (f *formerHolder) answers(left *model.LeftBacklog) bool {
	return sameBacklog(f.answering.Load(), left)
}

// relayedWithin reports whether the former holder has lately sent anything for any builder.
func (f *formerHolder) relayedWithin(d time.Duration) bool {
	at := f.relayedAt.Load()
	return at != nil && time.Since(*at) < d
}

// worthWaitingFor reports whether events are to wait for a former holder that does not answer. Work that advances is never
// given up, and a fill that has ended holds nothing up by waiting.
func (f *formerHolder) worthWaitingFor(left *model.LeftBacklog, number ids.Fill) bool {
	state := f.state.Load()
	forced := !state.Orders.Epoch().Over(number) && slices.ContainsFunc(state.Fills, func(fill follower.Fill) bool { return fill.Number == number && fill.Forced })
	return !left.GivenUp && !forced && !sameBacklog(f.writtenOff.Load(), left) || f.relayedWithin(answersWithin)
}

// givenUp reports whether a former holder neither answers nor is waited for.
func (f *formerHolder) givenUp(left *model.LeftBacklog, fill ids.Fill) bool {
	return !f.answers(left) && !f.worthWaitingFor(left, fill)
}

// relaysAll returns a fill that ended with a backlog before this machine had the place, if the former holder is to be asked
// for that backlog. If no other readout has the fill, that holds even once it is given up, since only a grant can then end the fill.
func (f *formerHolder) relaysAll(fill ids.Fill) *model.LateFill {
	left := f.left()
	if left == nil || f.buffers(fill) != nil {
		return nil
	}
	for _, late := range f.state.Load().Orders.LateBacklogs(left.Fill) {
		if late.Number == fill && (len(late.Unbuilt) > 0 || !f.givenUp(left, fill)) {
			return late
		}
	}
	return nil
}

// elsewhere returns the IDs of a fill that cannot be sent until the former holder answers.
func (f *formerHolder) elsewhere(fill ids.Fill) ids.Set {
	left, h := f.left(), f.buffers(fill)
	if left == nil || f.answers(left) || !f.worthWaitingFor(left, fill) {
		return nil
	} else if late := f.relaysAll(fill); late != nil {
		return ids.Of(ids.Range{First: late.Released, End: late.End})
	} else if left.Fill != fill || h == nil {
		return nil
	}
	return h.LostIn(left.Blocks, everyID)
}

// anyElsewhere reports whether events of any fill wait for the former holder.
func (f *formerHolder) anyElsewhere(left *model.LeftBacklog) bool {
	waits := func(late *model.LateFill) bool { return len(f.elsewhere(late.Number)) > 0 }
	h := f.buffers(left.Fill)
	unmarked := h != nil && !h.Newest().Started && !f.answers(left) && f.worthWaitingFor(left, left.Fill) // so it cannot tell which
	return unmarked || len(f.elsewhere(left.Fill)) > 0 || slices.ContainsFunc(f.state.Load().Orders.LateBacklogs(left.Fill), waits)
}

// mayHave reports whether a grant is for the former holder to answer. If that is so only for some of its events, it
// first shortens the grant, and the builder asks again for the rest.
func (f *formerHolder) mayHave(h *buffer.Buffer, g *wire.Grant) bool {
	left := f.left()
	if left == nil || left.Fill != g.Fill || f.givenUp(left, g.Fill) {
		return false
	}
	span := g.Events.Span()
	lost := h.LostIn(left.Blocks, span)
	if len(lost) == 0 {
		return false
	}
	leads := lost[0].First == span.First
	if span.End = lost[0].First; leads {
		span.End = lost[0].End
	}
	g.Events = g.Events.Within(span)
	return leads
}

// watch finds out whether the former holder answers, until ctx ends.
func (f *formerHolder) watch(ctx context.Context) {
	probe := &formerLink{formerHolder: f, probes: true}
	for f.news.Await(ctx) {
		left, heard := f.left(), time.Now()
		for ; sameBacklog(left, f.left()); f.awaited.SetFlag(f.anyElsewhere(left)) {
			limit := cmp.Or(f.Site.WriteOffAfter, site.DefaultWriteOffAfter)
			if !f.needs(left) { // for now, since later marks may show that more is lacking
				probe.close()
				heard = time.Now()
				f.answering.Store(nil)
			} else if err := probe.ask(ctx, left, wire.Grant{}); err == nil || f.relayedWithin(callTimeout) { // a probe waits behind the pieces
				heard = time.Now()
				f.answering.Store(left)
			} else if f.answering.Store(nil); limit > 0 && time.Since(heard) >= limit && !sameBacklog(f.writtenOff.Swap(left), left) {
				f.Log.Error("no longer waiting for the backlog of the place's former holder", "at", left.At.DataAddr(), "error", err)
			}
			if !pace.Sleep(ctx, askFormerEvery) {
				break
			}
		}
		probe.close()
		f.answering.Store(nil)
		f.awaited.SetFlag(false)
	}
}

// needs reports whether this readout lacks events that a former holder may have, or has yet to find out.
func (f *formerHolder) needs(left *model.LeftBacklog) bool {
	neverHad := func(late *model.LateFill) bool { return f.buffers(late.Number) == nil }
	h := f.buffers(left.Fill)
	return slices.ContainsFunc(f.state.Load().Orders.LateBacklogs(left.Fill), neverHad) || h != nil && (!h.Newest().Ended && len(h.Boundaries(left.Blocks)) == 0 || len(h.LostIn(left.Blocks, everyID)) > 0)
}

// formerLink is one connection to a former holder, which is made when it is first needed.
type formerLink struct {
	*formerHolder
	to     string
	conn   *link.Socket
	in     *wire.Reader
	hangUp context.CancelFunc
	probes bool // it only asks whether the former holder is there
	// patience is how long a read waits while the former holder sends nothing for any builder.
	patience time.Duration
	// These are the last answer.
	piece   wire.Piece
	records []byte
}

// ask sends a grant, and reads its answer. Grants for live events may be queued behind it, so it does not wait long
// for a former holder that sends nothing.
func (l *formerLink) ask(ctx context.Context, left *model.LeftBacklog, g wire.Grant) (err error) {
	defer func() {
		if err != nil {
			l.close()
		}
	}()
	patience := min(l.Site.ReadoutBuffer/4, callTimeout)
	if l.conn == nil || l.to != left.At.DataAddr() {
		l.close()
		ctx, l.hangUp = context.WithCancel(ctx)
		dialing := time.AfterFunc(patience, l.hangUp)
		l.to = left.At.DataAddr()
		l.conn, err = wire.Dial(ctx, l.Node, l.to, l.Credentials.DataKey, wire.Hello{Purpose: wire.ForBacklog, To: l.Node.Name()})
		if dialing.Stop(); err != nil {
			return err
		}
		l.in = wire.NewReader(l)
	}
	g.Release, g.Pack, g.HoldSpill = wire.Release{}, false, false
	l.patience = patience
	if err := wire.Send(l.conn, g.Append(nil), patience); err != nil {
		return err
	}
	body, err := l.in.Expect(wire.KindPiece)
	if err != nil {
		return err
	}
	l.patience = callTimeout
	if err := l.piece.Decode(body); err != nil {
		return err
	}
	l.records = slices.Grow(l.records[:0], l.piece.SentBytes())[:l.piece.SentBytes()]
	return l.in.Fill(l.records)
}

// Read reads from the connection. All builders' pieces share the former holder's link, so it waits while any of them advances.
func (l *formerLink) Read(p []byte) (int, error) {
	for {
		if err := l.conn.SetReadDeadline(time.Now().Add(l.patience)); err != nil {
			return 0, err
		}
		n, err := l.conn.Read(p)
		if n > 0 && !l.probes {
			l.relayedAt.Store(new(time.Now()))
		}
		if l.probes || !errors.Is(err, os.ErrDeadlineExceeded) || !l.relayedWithin(l.patience) {
			return n, err
		}
	}
}

func (l *formerLink) close() {
	if l.hangUp != nil {
		l.hangUp()
	}
	l.conn, l.hangUp, l.records = nil, nil, nil
}

// relay answers a grant as the former holder does. h is nil for a fill that this machine has never had.
func (s *Sender) relay(ctx context.Context, h *buffer.Buffer, g *wire.Grant) error {
	l := s.former
	if left := l.left(); h == nil && left != nil && l.givenUp(left, g.Fill) {
		return s.sendLost(g)
	} else if !l.answers(left) || l.ask(ctx, left, *g) != nil {
		return s.send(&wire.Piece{Answer: wire.NotYet}, nil, false)
	}
	if h != nil {
		h.TellLacks(g.Events, l.piece.Index)
	}
	l.piece.LostPackets = s.Socket.Path().Lost
	return s.send(&l.piece, [][]byte{l.records}, false)
}

// answer answers a dispatcher's call.
func (r *readout) answer(call *wire.Call) wire.Status {
	status := r.duty.answer(call)
	for i := range call.Fills {
		id := call.Fills[i].FillID
		if late := r.former.relaysAll(id.Number); late != nil && !slices.ContainsFunc(status.Fills, func(s wire.FillStatus) bool { return s.FillID == id }) {
			status.Fills = append(status.Fills, wire.RelayedFill(id))
		}
	}
	for i := range status.Fills {
		status.Fills[i].Elsewhere = r.former.elsewhere(status.Fills[i].Number)
	}
	return status
}

// serveBacklog answers the grants that the holder of this readout's place passes on. No feeder will bring this machine
// anything more, so it calls lost whatever it lacks.
func (r *readout) serveBacklog(ctx context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
	if !r.intake.ordered.Load() {
		return errors.New("the fills on disk have yet to be opened")
	}
	s := &Sender{Socket: conn, scratch: buffer.Scratch{Reads: &r.spillReads, Unmarked: true}}
	return r.answerGrants(ctx, conn, in, s, func(ctx context.Context, g *wire.Grant) error {
		s.packing = nil
		if h := r.intake.bufferOf(g.Fill); h != nil && len(g.Events) > 0 {
			return s.answerFrom(ctx, h, g)
		}
		return s.sendLost(g)
	})
}

func (s *Sender) sendLost(g *wire.Grant) error {
	return s.sendRecords(g, slices.Repeat([]uint32{wire.Lost}, int(g.Events.Len())), nil, false)
}
