package beam

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/uncached"
)

// BenchmarkRound takes the rounds of 480 one-board generators in turn. Each has its own memory, and so finds the caches
// as cold as its process would. The roofline is a copy of as many bytes, from the collisions that most events show.
func BenchmarkRound(b *testing.B) {
	const events, commonCollisions = timing.MarkEvents, 1280
	type generator struct {
		Source
		Batch
		ring []byte
	}
	sc := scenario.Default()
	sc.Busy.Burst = 24
	source, err := NewSource(sc, 100, 1)
	if err != nil {
		b.Fatal(err)
	}
	schedule, generators := NewSchedule(1e5, nil), make([]generator, 480)
	emit := func(g *generator, first uint64) {
		room, size := Room{Range: ids.Range{First: first, End: first + events}}, 0
		for _, n := range g.Draw(&g.Source, schedule, room.Range) {
			size += int(n)
		}
		room.Bytes = g.ring[:size]
		g.Emit([]Room{room}, 1)
	}
	for i := range generators {
		g, shared := &generators[i], source.blanks
		g.Source, g.ring = *source, allocateHuge(4<<20)
		g.blanks = &blanks{bytes: allocateHuge(len(shared.bytes)), starts: slices.Clone(shared.starts), tails: slices.Clone(shared.tails)}
		copy(g.blanks.bytes, shared.bytes)
		clear(g.ring)
		emit(g, 0)
	}
	inTurn := func(name string, round func(g *generator, first uint64)) {
		b.Run(name, func(b *testing.B) {
			for turn := 0; b.Loop(); turn++ {
				round(&generators[turn%len(generators)], uint64(turn/len(generators)*events))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*events), "ns/fragment")
		})
	}
	inTurn("emit", emit)
	inTurn("roofline", func(g *generator, _ uint64) {
		for room := range slices.Chunk(g.ring[:int(events*g.meanBytes)], g.blanks.starts[commonCollisions]) {
			copying := uncached.Begin(room, g.blanks.bytes[:len(room)])
			copying.Finish()
		}
	})
}
