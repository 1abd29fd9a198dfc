// Command driver stands in for a calorimeter whose gains fall from one run to the next. Runs 4 to 6 repeat runs 1 to 3.
//
// With a run's number as its argument, it prints that run's true gains instead.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"valmont.example/kestrel/feeder"
)

const (
	cells     = 8
	spacingNs = int64(5 * time.Millisecond)
	// Only the first events of a run have any energy, so that runs of different lengths save the same events.
	eventsWithEnergy = 500
	laserGeV         = 50
)

func main() {
	if len(os.Args) > 1 {
		run, err := strconv.Atoi(os.Args[1])
		if err != nil {
			log.Fatal(err)
		}
		for cell := range cells {
			fmt.Println(gain(run, cell))
		}
		return
	}
	config, err := feeder.FromEnvironment()
	if err == nil {
		err = feeder.Serve(context.Background(), config, take)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// gain is a cell's ADC counts for one GeV. It was 100 when the calorimeter was new.
func gain(run, cell int) int { return 100 - (1+(run-1)%3)*(4+cell%4) }

// take writes one run, until it is stopped.
func take(ctx context.Context, run *feeder.Run) error {
	// A driver that is restarted in a run writes no event twice, but says where the earlier blocks began.
	for ns := int64(0); ns <= run.TakenNs; ns += int64(run.Block) {
		if err := run.Mark(ns, idAt(ns)); err != nil {
			return err
		}
	}
	for id := idAt(run.TakenNs); ctx.Err() == nil; id++ {
		beamNs := int64(id) * spacingNs
		time.Sleep(time.Duration(beamNs - run.Now()))
		var boards [][]byte
		for cell := range cells {
			counts := deposit(int(id), cell) * gain(int(run.Number), cell)
			if counts > 0 {
				counts += (int(id)+cell)%7 - 3 // noise
			}
			boards = append(boards, binary.LittleEndian.AppendUint16(nil, uint16(counts)))
		}
		if err := run.Event(id, beamNs, boards...); err != nil {
			log.Print(err)
		}
	}
	return nil
}

// idAt is the first collision at or after a beam time.
func idAt(beamNs int64) uint64 { return uint64((beamNs + spacingNs - 1) / spacingNs) }

// deposit is the GeV that an event leaves in a cell.
func deposit(id, cell int) int {
	switch {
	case id >= eventsWithEnergy:
		return 0
	case id%5 == 0:
		return laserGeV
	case cell != id%cells:
		return 0
	case id%5 == 1: // the resonance
		return 91
	default: // background
		return 31 + 4*(id%23)
	}
}
