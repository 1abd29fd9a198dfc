package feeder

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"valmont.example/kestrel/event"
)

// An event waits in the memory of the packet that is being made, while other events are disputed, left out and sent.
func TestEventsKeepTheirBytesAmongWrongTimesAndIDs(t *testing.T) {
	for seed := range uint64(8) {
		withRingOf(t, 64<<20, func(r *rig) {
			time.Sleep(time.Hour)
			const events = 2000
			random, written, payload := rand.New(rand.NewPCG(seed, 0)), map[uint64][]byte{}, make([]byte, PacketBytes)
			for i := range uint64(events) {
				id, beamNs := i, int64(i+10)*ms/2
				switch random.IntN(20) {
				case 0:
					id += 1 << 30
				case 1, 2, 3:
					beamNs += random.Int64N(2*ms) - ms
				}
				part := payload[:random.IntN(1<<random.IntN(18))]
				for at := range part { // the program uses its memory again
					part[at] = byte(uint64(at) + i)
				}
				if r.Event(id, beamNs, nil, part) == nil {
					written[id] = event.AppendFragment(nil, 5, r.Number, id, beamNs, part)
				}
			}
			r.must(r.Mark(2*events*ms, events))
			var came uint64
			for _, p := range r.Got().Packets {
				for i := range p.Len() {
					if !bytes.Equal(p.Data[p.Offsets[i]:p.Offsets[i+1]], written[p.First+i]) {
						t.Fatalf("seed %d: event %d has the wrong bytes", seed, p.First+i)
					}
				}
				came += p.Len()
			}
			if came < events*3/4 {
				t.Errorf("seed %d: only %d events came", seed, came)
			}
		})
	}
}
