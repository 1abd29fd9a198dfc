// Package feed puts fragments into a readout's hold: from the built-in generator,
// or from an outside program that speaks the board protocol.
package feed

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// A tick is as long as it takes to bring tickBytes, within these bounds. Short
	// ticks keep residence low, and long ones spare small machines their wake-ups.
	minTick   = 3 * time.Millisecond
	maxTick   = 10 * time.Millisecond
	tickBytes = 64 << 10

	// A round is shared out so that each goroutine has about shareNs of work, by a
	// rough model. If the model is too hopeful the rounds grow, and so do the shares.
	shareNs = 3e6
	eventNs = 50
	byteNs  = 0.1
)

// generator makes one run's records in rounds, each of which ends in a mark.
type generator struct {
	hold     *hold.Hold
	source   *beam.Source
	schedule beam.Schedule
	run      api.Run
	writers  []*hold.Writer
	atNs     int64 // of the last mark
}

// Generate writes the run's collisions into h as their times come, and never
// waits for room. It ends the run, and returns nil, at the end of the schedule
// or at the start of block stopBlock(), which is 0 while none is set.
//
// After being held up it catches up as far as the buffer reaches; older events
// are Overflow. What came while the readout was not there is Lost.
func Generate(ctx context.Context, h *hold.Hold, src *beam.Source, run api.Run, stopBlock func() uint64) error {
	head, _ := h.Head()
	if head.Ended {
		return nil
	}
	g := &generator{hold: h, source: src, schedule: beam.NewSchedule(run.Rate, run.Beam), run: run, atNs: head.BeamNs}
	defer func() {
		for _, w := range g.writers {
			w.Close()
		}
	}()
	if !pace.Sleep(ctx, time.Until(run.Start)) {
		return ctx.Err()
	}
	if !head.Started {
		if err := h.Mark(0, 0); err != nil {
			return err
		}
	}
	missedNs := max(h.ListeningNs(), g.nowNs()-int64(h.Buffer()))
	for ctx.Err() == nil {
		if g.end(stopBlock()) {
			return nil
		}
		caughtUp, err := g.round(missedNs)
		if err != nil {
			return err
		}
		if caughtUp {
			pace.Sleep(ctx, time.Duration(g.atNs-g.nowNs())+g.tick())
		}
	}
	return ctx.Err()
}

func (g *generator) nowNs() int64 { return int64(time.Since(g.run.Start)) }

// end ends the run if the marks have reached its end. A readout that hears of a
// stop too late goes back to it, so that all readouts end at the same ID.
func (g *generator) end(stopBlock uint64) bool {
	switch {
	case stopBlock != 0 && uint64(g.atNs/int64(g.run.Block)) >= stopBlock:
		g.hold.EndAt(stopBlock)
	case g.atNs >= int64(g.schedule.Length()):
		g.hold.End()
	default:
		return false
	}
	return true
}

// round moves the mark towards the present, but not past a block boundary.
func (g *generator) round(missedNs int64) (caughtUp bool, err error) {
	nowNs, blockNs := g.nowNs(), int64(g.run.Block)
	toNs := max(min(nowNs, (g.atNs/blockNs+1)*blockNs, int64(g.schedule.Length())), g.atNs)
	var writers []*hold.Writer
	// The slack lets a generator that starts at the buffer's edge get away from it.
	switch staleNs := nowNs - int64(g.hold.Buffer()); {
	case g.atNs < missedNs:
		toNs = min(toNs, missedNs)
	case g.atNs < staleNs-int64(maxTick):
		toNs = min(toNs, staleNs)
		writers = g.team(1)
		writers[0].Overflow(g.idsUntil(toNs))
	default:
		toNs = min(toNs, g.atNs+2*int64(maxTick))
		writers = g.emit(g.idsUntil(toNs))
	}
	g.atNs = toNs
	return toNs >= nowNs, g.hold.Mark(toNs, g.schedule.IDAt(toNs), writers...)
}

func (g *generator) idsUntil(toNs int64) ids.Range {
	return ids.Range{First: g.schedule.IDAt(g.atNs), End: g.schedule.IDAt(toNs)}
}

// emit makes the records of r, and returns the writers that have them, in ID order.
func (g *generator) emit(r ids.Range) []*hold.Writer {
	workNs := float64(r.Len()) * (eventNs + byteNs*g.source.MeanBytes())
	shares := uint64(1)
	if workNs > shareNs {
		shares = min(uint64(math.Ceil(workNs/shareNs)), uint64(runtime.GOMAXPROCS(0)), r.Len())
	}
	writers := g.team(int(shares))
	share := func(i uint64) {
		g.source.Emit(writers[i], g.schedule, g.run.Number, r.First+r.Len()*i/shares, r.First+r.Len()*(i+1)/shares)
	}
	var others sync.WaitGroup
	for i := range shares - 1 {
		others.Go(func() { share(i + 1) })
	}
	share(0)
	others.Wait()
	return writers
}

// team returns n writers. Those left over give back their pages.
func (g *generator) team(n int) []*hold.Writer {
	for len(g.writers) < n {
		g.writers = append(g.writers, g.hold.NewWriter())
	}
	for len(g.writers) > 2*n {
		last := len(g.writers) - 1
		g.writers[last].Close()
		g.writers = g.writers[:last]
	}
	return g.writers[:n]
}

func (g *generator) tick() time.Duration {
	comingBytes := float64(g.idsUntil(g.atNs+int64(maxTick)).Len()) * g.source.MeanBytes()
	return max(time.Duration(float64(maxTick)*tickBytes/max(comingBytes, tickBytes)), minTick)
}
