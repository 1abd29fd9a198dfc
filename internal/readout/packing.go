package readout

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/util/prefetch"
)

const (
	// packingShare is the most of its time that a readout spends on packing. That covers a port of several
	// Gbit/s, which then carries two fifths more events. A readout on a faster port needs its processor more
	// than it needs its port, and sends the rest as it is (journal/packing-pieces.md).
	packingShare = 0.25
	// packingBurst is the time that can be saved up for a train of busy events.
	packingBurst = 50 * time.Millisecond
	// prefetchBytes is how much of a run of records is asked for early. The processor looks ahead through the rest by itself.
	prefetchBytes = 512
)

// packing shrinks pieces within a budget of time, which all of a readout's connections share. It is
// time by the wall clock, so a readout that has to wait for its processor packs less.
type packing struct {
	port        portWatch
	nanoseconds *rate.Limiter
	packers     sync.Pool // a site has too many connections for each to keep its own memory
}

// packer is the memory for packing one piece.
type packer struct {
	packed.Packer
	joiner
}

func newPacking() *packing {
	return &packing{
		nanoseconds: rate.NewLimiter(packingShare*rate.Limit(time.Second), int(packingBurst)),
		packers:     sync.Pool{New: func() any { return new(packer) }},
	}
}

// affordable reports whether any of the budget is left. A nil packing has none.
func (p *packing) affordable() bool { return p != nil && p.nanoseconds.Tokens() > 0 }

// pack packs the records, which lie end to end in data, and lends send the result. It uses data up.
func (p *packing) pack(index []uint32, data [][]byte, send func(small []byte) error) error {
	began, k := time.Now(), p.packers.Get().(*packer)
	defer p.packers.Put(k)
	k.Reset()
	for _, d := range data { // scattered records should wait for memory together
		prefetch.Slice(d[:min(len(d), prefetchBytes)])
	}
	for _, entry := range index {
		var record []byte
		k.joined = k.joined[:0]
		record, data = k.next(data, wire.RecordBytes(entry))
		k.Add(record)
	}
	ended := time.Now()
	p.nanoseconds.ReserveN(ended, int(min(ended.Sub(began), packingBurst)))
	return send(k.Finish())
}
