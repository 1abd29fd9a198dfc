package board

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

// A packet is the same message in a ring and on a connection. Its body is:
//
//	| run u32 | events u32 | the run's start u64 | first ID u64 | first and last event's beam time, u64 each |
//	| for each event, the data bytes up to its end u32 | zeros to a multiple of 8 | data |
const (
	// PacketHeadBytes is a packet up to its index, header included.
	PacketHeadBytes = HeaderBytes + 40
	MaxPacketEvents = 1 << 16
	MaxPacketBytes  = PacketHeadBytes + 4*MaxPacketEvents + event.MaxEventBytes
)

// PacketHead names the consecutive events of a packet.
type PacketHead struct {
	ids.Range
	Run uint32
	// StartUnixNs tells the run from any other of its number.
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

// Lay writes all of a packet but its data into message, which is PacketBytes long,
// and returns the room for the data.
func (h *PacketHead) Lay(message []byte, ends []uint32) (data []byte) {
	b := le.AppendUint32(le.AppendUint32(message[:0], KindPacket), uint32(len(message)-HeaderBytes))
	b = le.AppendUint32(le.AppendUint32(b, h.Run), uint32(len(ends)))
	for _, field := range [...]uint64{uint64(h.StartUnixNs), h.First, uint64(h.FirstNs), uint64(h.LastNs)} {
		b = le.AppendUint64(b, field)
	}
	for _, end := range ends {
		b = le.AppendUint32(b, end)
	}
	if len(ends)%2 == 1 {
		b = le.AppendUint32(b, 0)
	}
	return message[len(b):]
}

// CheckPacketBytes refuses a length that no packet's message has.
func CheckPacketBytes(n int) error {
	switch {
	case n < PacketBytes(1, 0) || n%8 != 0:
		return Refuse(CodeMalformed, "a packet has %d bytes with its header: it must be a multiple of 8, and at least %d", n, PacketBytes(1, 0))
	case n > MaxPacketBytes:
		return Refuse(CodeLimit, "a packet has %d bytes: the limit is %d", n, MaxPacketBytes)
	}
	return nil
}

// ParsePacketHead reads the first PacketHeadBytes of a packet's message.
func ParsePacketHead(message []byte) (PacketHead, error) {
	events, first := uint64(le.Uint32(message[12:])), le.Uint64(message[24:])
	h := PacketHead{
		Range: ids.Range{First: first, End: first + events}, Run: le.Uint32(message[8:]), StartUnixNs: int64(le.Uint64(message[16:])),
		FirstNs: int64(le.Uint64(message[32:])), LastNs: int64(le.Uint64(message[40:])),
	}
	switch {
	case events == 0 || events > MaxPacketEvents:
		return h, Refuse(CodeLimit, "a packet has %d events: it must have from 1 to %d", events, MaxPacketEvents)
	case first > MaxID-events || h.FirstNs < 0 || h.LastNs < h.FirstNs:
		return h, Refuse(CodeLimit, "a packet from ID %d and from %d to %d ns: all must be below 2^63, and the times in order", first, uint64(h.FirstNs), uint64(h.LastNs))
	}
	return h, nil
}

// ParsePacket reads a message whose length has passed CheckPacketBytes. Data lies in
// the message. The offsets are a copy, which a feeder that shares its memory cannot change.
func ParsePacket(message []byte) (p Packet, err error) {
	if p.PacketHead, err = ParsePacketHead(message); err != nil {
		return p, err
	}
	dataAt := PacketBytes(int(p.Len()), 0)
	if dataAt > len(message) {
		return p, Refuse(CodeMalformed, "a packet of %d bytes has no room for the index of its %d events", len(message), p.Len())
	}
	p.Data, p.Offsets = message[dataAt:], make([]uint32, p.Len()+1)
	var at uint32
	for i := range int(p.Len()) {
		end := le.Uint32(message[PacketHeadBytes+4*i:])
		if end < at || end%8 != 0 {
			return p, Refuse(CodeMalformed, "event %d ends at byte %d of its packet's data, after one that ends at %d: ends must rise by multiples of 8", p.First+uint64(i), end, at)
		}
		p.Offsets[i+1], at = end, end
	}
	if int(at) != len(p.Data) || at > event.MaxEventBytes {
		return p, Refuse(CodeMalformed, "the events %v end at byte %d of their packet's data, which has %d bytes and may have %d", p.Range, at, len(p.Data), event.MaxEventBytes)
	}
	return p, nil
}
