// Command driver gives a readout the events of its boards. A real driver would read them from its electronics.
package main

import (
	"bytes"
	"context"
	"log"
	"time"

	"valmont.example/kestrel/feeder"
)

// The boards see a collision every 5 ms, which is the site file's rate.
const spacingNs = int64(5 * time.Millisecond)

func main() {
	config, err := feeder.FromEnvironment()
	if err == nil {
		err = feeder.Serve(context.Background(), config, func(ctx context.Context, run *feeder.Run) error { return take(ctx, config, run) })
	}
	if err != nil {
		log.Fatal(err)
	}
}

// take writes one run, until it is stopped.
func take(ctx context.Context, config feeder.Config, run *feeder.Run) error {
	// A driver that is restarted in a run writes no event twice, but says where the earlier blocks began.
	for ns := int64(0); ns <= run.TakenNs; ns += int64(run.Block) {
		if err := run.Mark(ns, idAt(ns)); err != nil {
			return err
		}
	}
	payloads := make([][]byte, config.Boards)
	for id := idAt(run.TakenNs); ctx.Err() == nil; id++ {
		beamNs := int64(id) * spacingNs
		time.Sleep(time.Duration(beamNs - run.Now()))
		for i := range payloads {
			payloads[i] = digitise(id, config.FirstBoard+i)
		}
		if err := run.Event(id, beamNs, payloads...); err != nil {
			log.Print(err) // The event is left out, and the run goes on.
		}
	}
	return nil
}

// idAt is the first collision at or after a beam time.
func idAt(beamNs int64) uint64 { return uint64((beamNs + spacingNs - 1) / spacingNs) }

// digitise stands in for 37 digitisers, whose payloads are waveforms with one byte for each sample.
// Every tenth collision has a discharge in one board, and every 25th has a shower in the first eight.
func digitise(id uint64, board int) []byte {
	switch {
	case id%10 == 0 && board == 8+int(id%29):
		return bytes.Repeat([]byte{255}, 200_000)
	case id%25 == 0 && board < 8:
		return bytes.Repeat([]byte{120 + byte(id%100)}, 64)
	default: // Noise. A board that saw nothing has an empty payload, since nil means that it has failed.
		return bytes.Repeat([]byte{1 + byte(id%7)}, (int(id%5)+board)%5*200)
	}
}
