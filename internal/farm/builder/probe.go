package builder

// A masked board takes no part in building, so slices do not show when it has recovered. A *probe* does: beside a slice, the
// builder fetches the first few events' fragments from the board's readout, and verifies them.
//
// A probe has its own connection and memory, and no slice waits for it. So nothing that a masked readout does, such as
// hanging or sending megabytes of noise, can cost an event.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

const (
	probeEvents   = 16
	probeMaxBytes = 1 << 20
	probeTimeout  = time.Second
	// probeSpacing, times the size of the farm, is the time between one builder's probes. A readout thus answers at most 50 a second.
	probeSpacing = 20 * time.Millisecond
)

// probe is one look at the watched boards.
type probe struct {
	grant   wire.Grant
	watched parcel.Set
	// beamNs has the events' beam times by the boards that are not masked. It may be read once fetched is closed.
	beamNs  map[uint64]int64
	fetched chan struct{}
}

// prober makes the probes of one connection to a dispatcher. Its zero value is ready for use.
type prober struct {
	mu     sync.Mutex
	next   time.Time
	queues map[int]chan *probe // by readout, for each that has a watched board; nil while no board is watched
	// checked has the boards that were probed since the last result, and sick those of them that failed.
	checked, sick parcel.Set
}

// dialReadout opens a connection for grants, which closes when ctx ends.
type dialReadout func(ctx context.Context, readout int) (*link.Socket, error)

func (b *Builder) dialReadout(ctx context.Context, readout int) (*link.Socket, error) {
	return b.Dial(ctx, b.fetcher.Address(readout), wire.Hello{Purpose: wire.ForGrants})
}

// probeBeside begins a probe of the setup's watched boards if one is due, and otherwise returns nil.
func (c *connection) probeBeside(ctx context.Context, job *fetch.Job) *probe {
	return c.prober.begin(ctx, job, c.setup.Watched, time.Duration(c.farmSize)*probeSpacing, c.dialReadout)
}

func (pr *prober) begin(ctx context.Context, job *fetch.Job, watched parcel.Set, every time.Duration, dial dialReadout) *probe {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	if watched.Empty() && pr.queues == nil || !pr.due(time.Now(), every) {
		return nil
	}
	events := job.Range.Clip(ids.Range{First: job.Range.First, End: job.Range.First + probeEvents})
	p := &probe{
		grant:   wire.Grant{Term: job.Term, Fill: job.Fill, Events: ids.Of(events), WantHash: true, MaxBytes: probeMaxBytes}, // a hashed piece is never packed
		watched: watched, fetched: make(chan struct{}),
	}
	for _, readout := range job.Readouts {
		queue, wanted := pr.queues[readout.Index], !model.BoardsOf(readout).Intersect(watched).Empty()
		switch {
		case !wanted && queue != nil:
			close(queue)
			delete(pr.queues, readout.Index)
		case wanted && queue == nil:
			queue = make(chan *probe, 1)
			pr.queues[readout.Index] = queue
			go pr.serve(ctx, readout, queue, dial)
		}
		if wanted && len(queue) == 0 {
			queue <- p
		}
	}
	if len(pr.queues) == 0 {
		pr.queues = nil
	}
	return p
}

// due reports whether a new period has begun since the last probe. Each builder's periods begin at a random time, so that
// the builders of a large farm take turns.
func (pr *prober) due(now time.Time, every time.Duration) bool {
	if pr.queues == nil {
		pr.queues, pr.next = map[int]chan *probe{}, now.Add(rand.N(every+1))
	}
	if now.Before(pr.next) {
		return false
	}
	pr.next = now.Add(every)
	return true
}

// learnTimes takes the true beam times from the slice, after its first fetch. Later calls do nothing, as do calls on a nil probe.
func (p *probe) learnTimes(job *fetch.Job, fetched bool) {
	if p == nil || p.beamNs != nil {
		return
	}
	p.beamNs = map[uint64]int64{}
	defer close(p.fetched)
	events := p.grant.Events.Span()
	for id := events.First; fetched && id < events.End; id++ {
		e := eventOf(job, id)
		e.Offsets = slices.Clone(e.Offsets)
		partly := slices.Contains(e.Offsets, event.Unfetched) // a few boards' majority may be the detector's minority
		for board, at := range e.Offsets {
			if at == event.Unfetched || job.Masked.Has(board) || p.watched.Has(board) {
				e.Offsets[board] = event.Absent
			}
		}
		if disputed := len(e.Outvote()) > 0; e.Size() > 0 && (!partly || !disputed) {
			p.beamNs[id] = e.BeamTime()
		}
	}
}

// serve makes the probes of one readout, until its queue is closed or ctx ends.
func (pr *prober) serve(ctx context.Context, readout site.Node, queue <-chan *probe, dial dialReadout) {
	next := func() *probe {
		select {
		case p := <-queue:
			return p
		case <-ctx.Done():
			return nil
		}
	}
	for p := next(); p != nil; p = next() {
		linked, hangUp := context.WithCancel(ctx)
		if conn, err := dial(linked, readout.Index); err == nil {
			for in := wire.NewReader(conn); p != nil && pr.ask(linked, conn, in, readout, p) == nil; {
				p = next()
			}
		}
		hangUp()
	}
}

// ask fetches and verifies one probe's records. A readout that no longer has them, or not yet, gives no evidence either way.
func (pr *prober) ask(ctx context.Context, conn *link.Socket, in *wire.Reader, readout site.Node, p *probe) error {
	if err := errors.Join(wire.Send(conn, p.grant.Append(nil), probeTimeout), conn.SetReadDeadline(time.Now().Add(probeTimeout))); err != nil {
		return err
	}
	var piece wire.Piece
	body, err := in.Expect(wire.KindPiece)
	if err == nil {
		err = piece.Decode(body)
	}
	if err != nil || piece.Answer != wire.Sent {
		return err
	} else if piece.PackedBytes > 0 || piece.Bytes > probeMaxBytes+event.MaxEventBytes {
		return wire.ErrMalformed
	}
	records := make([]byte, piece.Bytes)
	if err := in.Fill(records); err != nil {
		return err
	}
	select {
	case <-p.fetched:
	case <-ctx.Done():
		return ctx.Err()
	}
	checked, sick := p.verify(readout, piece.Index, records)
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.checked, pr.sick = pr.checked.Union(checked), pr.sick.Union(sick)
	return nil
}

// verify returns the watched boards that a readout's records tell of. Those that spoiled even one event are sick.
func (p *probe) verify(readout site.Node, index []uint32, records []byte) (checked, sick parcel.Set) {
	watched, offsets, at := model.BoardsOf(readout).Intersect(p.watched), make([]uint32, readout.Boards), 0
	for i, entry := range index {
		id, from := p.grant.Events.Span().First+uint64(i), at
		at = min(at+wire.RecordBytes(entry), len(records))
		beamNs, known := p.beamNs[id]
		if !known {
			continue
		}
		event.Index(records, from, at, uint32(p.grant.Fill), id, readout.FirstBoard, offsets)
		checked = watched
		for board := range watched.All() {
			alone := event.Event{Data: records, Offsets: offsets[board-readout.FirstBoard:][:1]}
			if alone.Offsets[0] == event.Absent || alone.BeamTime() != beamNs {
				sick = sick.Union(parcel.SetOf(board))
			}
		}
	}
	return checked, sick
}

// addTo adds the outcomes of the probes since its last call to a slice's findings.
func (pr *prober) addTo(found *wire.Findings) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	if !pr.checked.Empty() && found.EndID != 0 {
		found.Sick, found.Unchecked = found.Sick.Union(pr.sick), found.Unchecked.Minus(pr.checked)
		pr.checked, pr.sick = "", ""
	}
}
