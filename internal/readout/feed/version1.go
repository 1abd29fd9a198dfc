package feed

import (
	"bufio"
	"io"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// version1 adapts the first protocol. There one connection serves all of a readout's boards
// for one fill, names no fill in its messages, and sends single events in any order.
type version1 struct {
	*session
	// These are guarded by the session's lock.
	fill     *merge.Fill // nil until one is chosen
	welcomed bool
	finished bool // the readout has done with the run
	sorter   sorter
}

const version1MarkBytes, version1IDBytes = 16, 8

func (f *session) speakVersion1(r io.Reader, withRing bool) error {
	if withRing {
		return board.Refuse(board.CodeVersion, "a ring needs version 2 of the board protocol")
	}
	f.noteKnock()
	f.hello.Lanes, f.protocol, f.in = 1, &version1{session: f}, &decoder{in: bufio.NewReaderSize(r, 256<<10)}
	return nil
}

// attend has nothing to do, since a feeder of version 1 connects only during a run.
func (*version1) attend() {}

func checkFragmentBytes(bodyBytes int) error {
	switch {
	case bodyBytes < version1IDBytes+8 || bodyBytes%8 != 0:
		return board.Refuse(board.CodeMalformed, "a fragment message's body has %d bytes: it must be a multiple of 8, and at least 16", bodyBytes)
	case bodyBytes > maxPendingBytes:
		return board.Refuse(board.CodeLimit, "a fragment message has %d bytes of fragments: an event may have %d", bodyBytes-version1IDBytes, event.MaxEventBytes)
	}
	return nil
}

func (v *version1) begins(kind uint32, bodyBytes int) (bool, error) {
	if kind != board.KindFragment || checkFragmentBytes(bodyBytes) != nil {
		return isMark(kind) && bodyBytes == version1MarkBytes, nil
	}
	start, err := v.in.in.Peek(board.HeaderBytes + version1IDBytes + 2)
	return err == nil && start[len(start)-2] == event.Magic && start[len(start)-1] == event.Version, err
}

func (v *version1) take(kind uint32, bodyBytes int) error {
	if kind != board.KindFragment {
		m, _, err := v.in.readMark(kind, bodyBytes, version1MarkBytes)
		if err != nil {
			return err
		}
		return v.takeMark(uint64(v.fill.Order.Number), m)
	}
	if err := checkFragmentBytes(bodyBytes); err != nil {
		return err
	}
	bytes, kept := bodyBytes-version1IDBytes, bodyBytes
	if bytes > event.MaxEventBytes && !v.fill.HasMasks() {
		kept = version1IDBytes
	}
	body, err := v.in.readBody(kept, bodyBytes)
	if err != nil {
		return err
	}
	id := le.Uint64(body)
	if err := checkRange(id, 0); err != nil {
		return err
	}
	if bytes > event.MaxEventBytes && kept == bodyBytes {
		n, fits := siftInPlace(body[version1IDBytes:], v.fill.MaskedAt(id))
		if body = body[:version1IDBytes+n]; fits {
			bytes = n
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	head := board.PacketHead{Range: ids.One(id), Fill: v.fill.Order.Number, StartUnixNs: v.fill.Order.Start.UnixNano(), LastNs: merge.StatedNs(body[version1IDBytes:])}
	if st, err := v.check(&head); st == nil {
		return err
	}
	return v.sorter.fragment(id, body[version1IDBytes:], bytes)
}

func (v *version1) cover(st *stream, from eventindex.Head, m merge.Mark) error {
	if !from.Started {
		return nil
	}
	v.sorter.maskedAt = v.fill.MaskedAt
	return v.sorter.cover(from, m, covered{st, m})
}

// offer gives the connection the oldest run that has ended neither here nor on the rest of the site, or else the newest,
// and then no other.
func (v *version1) offer(fills []*merge.Fill) ([]*merge.Fill, error) {
	switch {
	case v.finished:
		return nil, board.Refuse(board.CodeNoRun, "this readout has finished with the run")
	case v.fill != nil:
		return nil, nil
	case len(fills) == 0 || v.ctx.Err() != nil:
		return nil, board.Refuse(board.CodeNoRun, "no run is taking fragments from outside")
	}
	fill := fills[len(fills)-1]
	if at := slices.IndexFunc(fills, func(r *merge.Fill) bool { return !r.Closed() && !r.Abandoned() }); at >= 0 {
		fill = fills[at]
	}
	if fill.AwaitsReopening() {
		return nil, board.Refuse(board.CodeNoRun, "the run is ending, and will then be opened again for feeders that were away")
	}
	v.fill = fill
	return []*merge.Fill{v.fill}, nil
}

func (v *version1) welcome(st *stream) []byte {
	v.sorter.gap = st.AfterGap
	return v.welcomeIfConfirmed(st)
}

// welcomeIfConfirmed holds the welcome back until the readout knows that the fill is still the one to feed. A refusal
// would not do meanwhile, since a feeder may take it to mean that its events are no longer wanted.
func (v *version1) welcomeIfConfirmed(st *stream) []byte {
	confirmed, fills := st.Fill.Confirmed(), v.feed.Fills()
	superseded := st.Fill.Abandoned() && len(fills) > 0 && fills[len(fills)-1] != st.Fill
	if v.finished = superseded || !confirmed && st.Fill.Closed(); v.finished || !confirmed {
		return nil
	}
	v.welcomed = true
	return v.welcomeOf(st, 1, nil)
}

func (v *version1) status(st *stream, now board.Status) []byte {
	if !v.welcomed {
		return v.welcomeIfConfirmed(st)
	}
	v.finished = now.Ended == board.Over
	if now.Ended = min(now.Ended, board.Ended); now == st.told {
		return nil
	}
	st.told = now
	return board.Encode(board.KindStatus, now)
}
