// A board driver in Go. Its boards see a collision every 10 ms, and the first board's payloads have from 0 to 200 KB.
//
//	go build -o feeder ./examples/go-feeder
//
// Name it in the site file, as `board_program: [./feeder]`.
package main

import (
	"bytes"
	"context"
	"log"
	"time"

	"valmont.example/kestrel/feeder"
)

const spacing = 10 * time.Millisecond

func main() {
	config, err := feeder.FromEnvironment()
	if err != nil {
		log.Fatal(err)
	}
	payloads := make([][]byte, config.Boards)
	for board := range payloads {
		payloads[board] = []byte{} // nil would be a board that has failed
	}
	err = feeder.Serve(context.Background(), config, func(ctx context.Context, run *feeder.Run) error {
		// A driver that is restarted in a run writes no event twice, but says where the earlier blocks began.
		for ns := int64(0); ns <= run.TakenNs; ns += int64(run.Block) {
			if err := run.Mark(ns, idAt(ns)); err != nil {
				return err
			}
		}
		for id := idAt(run.TakenNs); ctx.Err() == nil; id++ {
			beamNs := int64(id) * int64(spacing)
			time.Sleep(time.Duration(beamNs - run.Now()))
			payloads[0] = bytes.Repeat([]byte{byte(id)}, int(id%11)*20_000)
			if err := run.Event(id, beamNs, payloads...); err != nil {
				log.Print(err)
			}
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
}

func idAt(beamNs int64) uint64 { return uint64((beamNs + int64(spacing) - 1) / int64(spacing)) }
