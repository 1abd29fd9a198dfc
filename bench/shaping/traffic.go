package main

import (
	"encoding/binary"
	"io"
	"time"

	"valmont.example/kestrel/bench/internal/fabric"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/collision"
	"valmont.example/kestrel/internal/scenario"
)

const sources = 480

// detector has the default hot boards, and the reference scenario's busy trains.
func detector() scenario.Scenario {
	sc := scenario.Default()
	sc.Busy.Burst = 8
	return sc
}

// slicePeriod is the beam time in one slice.
func slicePeriod() time.Duration {
	return wireTime(float64(*sliceEvents*detector().Detector.EventBytes) / (*load * float64(*builders)))
}

// wireTime is how long a port takes for so many bytes.
func wireTime(bytes float64) time.Duration { return time.Duration(bytes / fabric.PayloadRate * 1e9) }

// meanMessages is what anyone can know in advance of each source's bytes in a slice.
func meanMessages() (mean [sources]int) {
	for s, bytes := range detector().BoardBytes() {
		mean[s] = int(bytes * float64(*sliceEvents))
	}
	return mean
}

// messages is each source's bytes in each slice, from the product's generator.
func messages() ([][sources]int, error) {
	library, err := collision.NewLibrary(detector(), 0, sources)
	if err != nil {
		return nil, err
	}
	all := make([][sources]int, *length/slicePeriod())
	for id := range len(all) * *sliceEvents {
		for s, picked := 0, library.Pick(uint64(id)); s < sources; s++ {
			all[id / *sliceEvents][s] += event.HeadBytes + len(library.Payload(picked, s)) + event.TailBytes
		}
	}
	return all, nil
}

// word is every message of the experiment:
//
//	hello   builder, source (or `sources` for the link to the coordinator)
//	assign  slice
//	grant   slice, most bytes, bytes had already
//	piece   slice, bytes that follow, bytes still to come
//	done    slice (or -1, as a sign of life)
type word [3]int

const wordBytes = 12

func (w word) append(dst []byte) []byte {
	for _, n := range w {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(n))
	}
	return dst
}

// send ignores errors: the peer has died, and the coordinator deals with that.
func (w word) send(to io.Writer) { _, _ = to.Write(w.append(nil)) }

func readWord(from io.Reader) (w word, err error) {
	var b [wordBytes]byte
	_, err = io.ReadFull(from, b[:])
	for i := range w {
		w[i] = int(int32(binary.LittleEndian.Uint32(b[4*i:])))
	}
	return w, err
}
