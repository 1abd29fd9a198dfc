package board

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/words"
)

// A packet is the same message in a ring and on a connection. Its body is:
//
//	| run u32 | events u32 | the run's start u64 | first ID u64 | first and last event's beam time, u64 each |
//	| for each event, the data bytes up to its end u32 | zeros to a multiple of 8 | data |
const (
	// PacketHeadBytes is the length of a packet up to its index, including the message's header.
	PacketHeadBytes = HeaderBytes + 40
	MaxPacketEvents = 1 << 16
	// MaxPacketBytes is generous, so that an oversized event does not make the readout refuse the other events of its
	// packet.
	MaxPacketBytes = 1 << 30
)

// PacketHead names the consecutive events of a packet.
type PacketHead struct {
	ids.Range
	Fill ids.Fill
	// StartUnixNs is the fill's start. It tells this fill from any other that had the same number.
	StartUnixNs     int64
	FirstNs, LastNs int64
}

// Packet is a feeder's records of consecutive events.
type Packet struct {
	PacketHead
	// Event First+i is Data[Offsets[i]:Offsets[i+1]].
	Offsets []uint32
	Data    []byte
}

// PacketBytes is the length of a packet's message.
func PacketBytes(events, dataBytes int) int { return PacketHeadBytes + (4*events+7)&^7 + dataBytes }

// Lay writes the packet's head and index into message, whose length must be PacketBytes. It returns the part of message
// that the caller must fill with data.
func (h *PacketHead) Lay(message []byte, ends []uint32) (data []byte) {
	b := le.AppendUint32(le.AppendUint32(message[:0], KindPacket), uint32(len(message)-HeaderBytes))
	b = le.AppendUint32(le.AppendUint32(b, uint32(h.Fill)), uint32(len(ends)))
	for _, field := range [...]uint64{uint64(h.StartUnixNs), h.First, uint64(h.FirstNs), uint64(h.LastNs)} {
		b = le.AppendUint64(b, field)
	}
	if b = words.Append(b, ends); len(ends)%2 == 1 {
		b = le.AppendUint32(b, 0)
	}
	return message[len(b):]
}

// checkPacketBytes refuses a length that is impossible for a packet's message.
func checkPacketBytes(n int) error {
	switch {
	case n < PacketBytes(1, 0) || n%8 != 0:
		return Refuse(CodeMalformed, "a packet has %d bytes with its header: it must be a multiple of 8, and at least %d", n, PacketBytes(1, 0))
	case n > MaxPacketBytes:
		return Refuse(CodeLimit, "a packet has %d bytes: the limit is %d", n, MaxPacketBytes)
	}
	return nil
}

// ParsePacketHead reads the first PacketHeadBytes of a packet's message, whose whole length is bytes. The beam times
// only determine the events' age, so wrong times are corrected and the packet is accepted.
func ParsePacketHead(message []byte, bytes int) (h PacketHead, err error) {
	if err := checkPacketBytes(bytes); err != nil {
		return h, err
	}
	events, first := uint64(le.Uint32(message[12:])), le.Uint64(message[24:])
	h = PacketHead{Range: ids.Range{First: first, End: first + events}, Fill: ids.Fill(le.Uint32(message[8:])), StartUnixNs: int64(le.Uint64(message[16:]))}
	h.LastNs = max(int64(le.Uint64(message[40:])), 0)
	h.FirstNs = min(max(int64(le.Uint64(message[32:])), 0), h.LastNs)
	switch {
	case events == 0 || events > MaxPacketEvents:
		return h, Refuse(CodeLimit, "a packet from ID %d has %d events: it must have from 1 to %d", first, events, MaxPacketEvents)
	case first > MaxID-events:
		return h, Refuse(CodeLimit, "a packet from ID %d: IDs must be below 2^63", first)
	case PacketBytes(int(events), 0) > bytes:
		return h, Refuse(CodeMalformed, "a packet of %d bytes from ID %d has no room for the index of its %d events", bytes, first, events)
	}
	return h, nil
}

// ParseIndex reads the index that follows the head of a packet, whose whole length is bytes. It returns a copy of the
// offsets, so that a feeder which shares its memory cannot change them after they are checked. The copy reuses the memory
// of spare, which may be nil.
func (h *PacketHead) ParseIndex(index []byte, bytes int, spare []uint32) (offsets []uint32, err error) {
	const step = 2048 // a damaged head can claim far more events
	offsets = append(slices.Grow(spare[:0], int(min(h.Len(), step))+1), 0)
	var at uint32
	for done, events := 0, int(h.Len()); done < events; done += step {
		n := min(events-done, step)
		offsets = slices.Grow(offsets, n)[:1+done+n]
		words.Read(offsets[1+done:], index[4*done:])
		if words.Rise(offsets[done:]) {
			at = offsets[done+n]
			continue
		}
		for i, end := range offsets[1+done:] { // there is an empty record, or a mistake
			if end < at || end%8 != 0 {
				return nil, Refuse(CodeMalformed, "event %d ends at byte %d of its packet's data, after one that ends at %d: ends must rise by multiples of 8", h.First+uint64(done+i), end, at)
			}
			at = end
		}
	}
	if dataBytes := bytes - PacketBytes(int(h.Len()), 0); int(at) != dataBytes {
		return nil, Refuse(CodeMalformed, "the events %v end at byte %d of their packet's data, which has %d bytes", h.Range, at, dataBytes)
	}
	return offsets, nil
}

// ParsePacket reads a packet's message. Data lies in the message.
func ParsePacket(message []byte) (Packet, error) { return ParsePacketReusing(message, nil) }

// ParsePacketReusing is ParsePacket with spare memory for the offsets.
func ParsePacketReusing(message []byte, spare []uint32) (p Packet, err error) {
	if p.PacketHead, err = ParsePacketHead(message, len(message)); err == nil {
		p.Offsets, err = p.ParseIndex(message[PacketHeadBytes:], len(message), spare)
	}
	if err != nil {
		return Packet{}, err
	}
	p.Data = message[PacketBytes(int(p.Len()), 0):]
	return p, nil
}
