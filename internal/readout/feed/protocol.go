package feed

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// helloBytes is all of a hello of version 1, and the start of any other.
const helloBytes = board.HeaderBytes + 8

// protocol is everything that depends on the protocol version that a feeder speaks. The rest of the package sees only
// packets and marks.
type protocol interface {
	// attend runs in its own goroutine for as long as the connection lasts.
	attend()
	// begins reports whether a message's header, and the bytes that can be peeked at after it, look right.
	begins(kind uint32, bodyBytes int) (bool, error)
	// take reads the message that has this header, and acts on it.
	take(kind uint32, bodyBytes int) error
	// cover is called with each mark just before the run takes it.
	cover(st *stream, from eventindex.Head, m merge.Mark) error
	// offer chooses the runs that the feeder is to feed, or refuses the feeder.
	offer(fills []*merge.Fill) ([]*merge.Fill, error)
	welcome(st *stream) []byte
	// status is the message, if any, that brings the feeder up to date.
	status(st *stream, now board.Status) []byte
}

// readHello reads a hello, given its first helloBytes, and chooses the session's protocol.
func (f *session) readHello(start []byte, r io.Reader, withRing bool) error {
	kind, size := board.Header(start)
	version := le.Uint32(start[12:])
	switch {
	case kind != board.KindHello || string(start[8:12]) != board.Magic:
		return board.Refuse(board.CodeMalformed, "the first message must be a hello, but the bytes were %x", start)
	case version == 0 || version > board.Version:
		return board.Refuse(board.CodeVersion, "board protocol version %d: this readout speaks 1 to %d", version, board.Version)
	case size != 8+binary.Size(f.hello)*int(version-1):
		return board.Refuse(board.CodeMalformed, "a hello of version %d cannot have a body of %d bytes", version, size)
	case version == 1:
		return f.speakVersion1(r, withRing)
	}
	const bufferBytes = 4 << 10 // small, since packets are read past it, straight into the inbox
	f.protocol, f.in = version2{f}, &decoder{in: bufio.NewReaderSize(r, bufferBytes)}
	return binary.Read(r, le, &f.hello)
}

func (f *session) welcomeOf(st *stream, version uint32, settings []byte) []byte {
	return board.Encode(board.KindWelcome, board.Welcome{
		Magic: [4]byte([]byte(board.Magic)), Version: version, Fill: st.Fill.Order.Number,
		FirstBoard: f.hello.FirstBoard, Boards: f.hello.Boards,
		StartUnixNs: st.Fill.Order.Start.UnixNano(), BlockNs: int64(st.Fill.Order.Block),
	}, st.told, settings)
}

// version2 is today's protocol.
type version2 struct{ *session }

const markBytes = 24

func (v version2) attend() { v.countAttached() }

func (v version2) begins(kind uint32, bodyBytes int) (bool, error) {
	if kind != board.KindPacket {
		return (isMark(kind) || kind == board.KindJoined) && bodyBytes == markBytes, nil
	}
	head, err := v.in.in.Peek(board.PacketHeadBytes)
	if err != nil {
		return false, err
	}
	_, wrong := board.ParsePacketHead(head, board.HeaderBytes+bodyBytes)
	return wrong == nil, nil
}

func (v version2) take(kind uint32, bodyBytes int) error {
	if kind == board.KindPacket {
		p, err := v.in.readPacket(board.HeaderBytes + bodyBytes)
		if err != nil {
			return err
		}
		return v.readPacket(p)
	}
	if kind == board.KindJoined {
		return v.takeJoined(bodyBytes)
	}
	m, rest, err := v.in.readMark(kind, bodyBytes, markBytes)
	if err != nil {
		return err
	}
	return v.takeMark(le.Uint64(rest), m)
}

func (v version2) takeJoined(bodyBytes int) error {
	m, rest, err := v.in.readMark(board.KindMark, bodyBytes, markBytes)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.feeder.Joined(le.Uint64(rest), m.BeamNs)
	v.noteHeld(le.Uint64(rest))
	return nil
}

func (version2) cover(st *stream, _ eventindex.Head, m merge.Mark) error {
	return st.shelf.cover(st.Reached(), m.ID, covered{st, m})
}

func (version2) offer(fills []*merge.Fill) ([]*merge.Fill, error) {
	return slices.DeleteFunc(fills, func(r *merge.Fill) bool { return !r.Confirmed() }), nil
}

// welcome advises only a feeder with a ring to mark seldom. What a feeder on TCP has not yet sent dies with it, and each
// packet wakes the readout anyway.
func (v version2) welcome(st *stream) []byte {
	advice := board.Advice{MarkEvery: v.MarkEvery}
	if v.ring == nil {
		advice.MarkEvery = min(v.MarkEvery, timing.UnsafeTime)
	}
	if v.BeamTime != nil {
		advice.BeamTime = v.BeamTime(st.Fill.Order.Number)
	}
	settings, _ := json.Marshal(struct { // the order came as JSON
		model.Fill
		board.Advice
	}{st.Fill.Order, advice})
	return v.welcomeOf(st, board.Version, settings)
}

func (version2) status(st *stream, now board.Status) []byte {
	if now == st.told {
		return nil
	}
	st.told = now
	return board.Encode(board.KindStatus, now, uint64(st.Fill.Order.Number))
}
