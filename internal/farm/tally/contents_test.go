package tally

import (
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAPayloadThatNeverChangesIsCountedWhateverItsFragmentsTail(t *testing.T) {
	var c Contents
	metrics := telemetry.NewSet()
	for id := range uint64(10) {
		var data []byte
		for board, payload := range [][]byte{{byte(id)}, nil, make([]byte, 64)} {
			data = event.AppendFragment(data, uint16(board), 1, id, int64(id), payload)
		}
		e, _ := event.Parse(data, 1, id, 4)
		for range 2 { // the second comes too soon
			c.Sample(metrics, time.Unix(int64(id), 0), &parcel.Sheet{Fill: 1}, Slice{First: id, Boards: 4, Data: e.Data, Offsets: e.Offsets})
		}
	}
	want := map[string]telemetry.Tally{model.TallySamples: {0, 10}, model.TallyUnchanged: {1, 9, 2, 9}, model.TallyUnseen: {0, 1, 1, 1, 2, 1, 3, 10}}
	if got := metrics.Report().Tallies; !reflect.DeepEqual(got, want) {
		t.Errorf("the tallies are %v", got)
	}
}

// sliceOf makes events of 480 boards of 250 bytes, which lie a given beam time apart. The first dead boards never change.
func sliceOf(events, dead int, first, apart time.Duration) Slice {
	s := Slice{Boards: 480}
	for id := range uint64(events) {
		for board := range s.Boards {
			payload := make([]byte, 250-event.MinFragmentBytes)
			if board >= dead {
				binary.LittleEndian.PutUint64(payload, uint64(first)+id)
			}
			start := len(s.Data)
			s.Data = event.AppendFragment(s.Data, uint16(board), 1, id, int64(first+time.Duration(id)*apart), payload)
			s.Offsets = append(s.Offsets, uint32(start))
		}
	}
	return s
}

func TestLandmarksComeAboutTenTimesASecondHoweverSlicesAreCut(t *testing.T) {
	for _, events := range []int{2, 7, 300} {
		const apart = 2 * time.Millisecond
		landmarks, pace := 0, new(Pace)
		for first := apart / 2; first < 4200*time.Millisecond; first += time.Duration(events) * apart {
			s := sliceOf(events, 0, first, apart)
			s.First = uint64(first / apart)
			s.Spacing = pace.Spacing(1, s)
			landmarks += len(slices.Collect(s.Landmarks()))
		}
		if landmarks != 2100/48 && landmarks != 2100/48+1 { // the spacing of 50 is rounded down
			t.Errorf("slices of %d events have %d landmarks", events, landmarks)
		}
	}
}

func TestTrainsHaveAsManyLandmarksAsAnEvenBeam(t *testing.T) {
	const trains, events, apart = 10, 80, 100 * time.Microsecond // in each slice, of which a train has five
	landmarks, pace := 0, new(Pace)
	for n := range time.Duration(5 * trains) {
		s := sliceOf(events, 0, n/5*400*time.Millisecond+30*time.Millisecond+n%5*events*apart, apart)
		s.First = uint64(n * events)
		s.Spacing = pace.Spacing(1, s)
		landmarks += len(slices.Collect(s.Landmarks()))
	}
	if landmarks < 4*8 || landmarks > 4*16 {
		t.Errorf("four seconds have %d landmarks", landmarks)
	}
}

// BenchmarkSample takes a second of beam in each round, of which the node builds 200 slices of 32 events.
func BenchmarkSample(b *testing.B) {
	for name, dead := range map[string]int{"live boards": 0, "100 dead boards": 100, "100 resting boards": 100} {
		b.Run(name, func(b *testing.B) {
			var second []Slice
			for i := range 200 {
				s := sliceOf(32, dead, time.Duration(i)*5*time.Millisecond, 10*time.Microsecond)
				s.First, s.Spacing = uint64(32*i), 512
				second = append(second, s)
			}
			c, metrics, now := new(Contents), telemetry.NewSet(), time.Unix(0, 0)
			if strings.Contains(name, "resting") { // they have changed once
				c.Sample(metrics, now, &parcel.Sheet{Fill: 1}, sliceOf(32, 0, 0, 10*time.Microsecond))
			}
			for b.Loop() {
				for _, s := range second {
					now = now.Add(5 * time.Millisecond)
					c.Sample(metrics, now, &parcel.Sheet{Fill: 1}, s)
				}
			}
		})
	}
}
