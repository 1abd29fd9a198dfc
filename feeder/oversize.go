package feeder

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
)

func fragmentBytes(payload []byte) int {
	if payload == nil {
		return 0
	}
	return event.MinFragmentBytes + (len(payload)+7)&^7
}

// tooLarge writes an event whose fragments come to too many bytes, so that the readout sees its size, and can still
// use it if masked boards are to blame. It takes at most half of a large ring, so the largest fragments may get only stubs.
func (r *Run) tooLarge(id uint64, beamNs, statedNs int64, payloads [][]byte, bytes int) {
	room := min(bytes, max(int(r.feeder.ring.Size()/2)&^7, event.MaxEventBytes+8))
	p, fits := r.reserveNext(Events{First: id, Count: 1, FirstNs: beamNs, LastNs: beamNs}, room)
	if !fits {
		return
	}
	sizes := make([]int, len(payloads))
	for i, payload := range payloads {
		sizes[i] = fragmentBytes(payload)
	}
	var stubs []byte
	for bytes+len(stubs) > room || slices.Max(sizes) > event.MaxFragmentBytes {
		i := slices.Index(sizes, slices.Max(sizes))
		stubs, bytes, sizes[i] = board.AppendStub(stubs, uint16(r.feeder.FirstBoard+i)), bytes-sizes[i], 0
	}
	data := p.Lay([]uint32{uint32(room)})[:0]
	for i, payload := range payloads {
		if sizes[i] > 0 {
			data = event.AppendFragment(data, uint16(r.feeder.FirstBoard+i), r.Number, id, statedNs, payload)
		}
	}
	data = append(data, stubs...)
	clear(data[len(data):room])
}
