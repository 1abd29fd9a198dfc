// Command fit prints each cell's gain, from a Parquet file of laser events with their boards' bytes.
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"os"

	"github.com/parquet-go/parquet-go"
)

const laserGeV = 50

type event struct {
	Cell0 []byte `parquet:"payload_0"`
	Cell1 []byte `parquet:"payload_1"`
	Cell2 []byte `parquet:"payload_2"`
	Cell3 []byte `parquet:"payload_3"`
	Cell4 []byte `parquet:"payload_4"`
	Cell5 []byte `parquet:"payload_5"`
	Cell6 []byte `parquet:"payload_6"`
	Cell7 []byte `parquet:"payload_7"`
}

func main() {
	events, err := parquet.ReadFile[event](os.Args[1])
	if err != nil || len(events) < 50 {
		log.Fatalf("%d laser events are too few: %v", len(events), err)
	}
	var counts [8]float64
	for _, e := range events {
		for cell, board := range [][]byte{e.Cell0, e.Cell1, e.Cell2, e.Cell3, e.Cell4, e.Cell5, e.Cell6, e.Cell7} {
			counts[cell] += float64(binary.LittleEndian.Uint16(board))
		}
	}
	for _, sum := range counts {
		fmt.Printf("%.4f\n", sum/float64(len(events))/laserGeV)
	}
}
