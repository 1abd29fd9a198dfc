package collision

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/site/scenario"
)

func sized(boards, eventBytes int) scenario.Scenario {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = boards, eventBytes
	return sc
}

func mustBuild(t testing.TB, sc scenario.Scenario, firstBoard, boards int) *Library {
	t.Helper()
	l, err := NewLibrary(sc, firstBoard, boards)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// meanBytes is the mean fragment size of each board, over many events.
func meanBytes(l *Library, firstBoard, boards int) (mean []float64, sum float64) {
	const events = 200_000
	picks := make([]float64, l.Len())
	for id := range uint64(events) {
		picks[l.Pick(id)]++
	}
	mean = make([]float64, boards)
	for i := range mean {
		for collision, count := range picks {
			mean[i] += count / events * float64(event.HeadBytes+len(l.Payload(collision, firstBoard+i))+event.TailBytes)
		}
		sum += mean[i]
	}
	return mean, sum
}

func TestEventsHaveTheScenariosSize(t *testing.T) {
	crowded := sized(48, 12000)
	crowded.Busy.Fraction = 0.2
	for _, sc := range []scenario.Scenario{sized(48, 12000), sized(12, 2000), sized(100, 7000), crowded} {
		l := mustBuild(t, sc, 0, sc.Detector.Boards)
		if _, sum := meanBytes(l, 0, sc.Detector.Boards); math.Abs(sum/float64(sc.Detector.EventBytes)-1) > 0.01 || l.Len() < 4096 {
			t.Errorf("%d collisions of %.0f bytes, for %+v", l.Len(), sum, sc.Detector)
		}
	}
}

func TestBoardsHaveTheirSizes(t *testing.T) {
	sc := scenario.Default()
	for _, first := range []int{0, 420} { // the inner tracker; calorimeters and muon stations
		mean, _ := meanBytes(mustBuild(t, sc, first, 60), first, 60)
		for i, got := range mean {
			if want := sc.BoardBytes()[first+i]; math.Abs(got/want-1) > 0.06 {
				t.Errorf("board %d sends %.0f bytes, want %.0f", first+i, got, want)
			}
		}
	}
}

func TestAnySplitGivesTheSameSortedHits(t *testing.T) {
	sc := sized(48, 12000)
	sc.Signal = []string{"../particles/testdata/pair.csv"}
	whole := mustBuild(t, sc, 0, 48)
	layout, _ := detector.NewLayout(48)
	for _, part := range [][2]int{{0, 1}, {1, 20}, {21, 24}, {45, 1}, {46, 2}} {
		l := mustBuild(t, sc, part[0], part[1])
		picked := make([]int32, l.Len())
		l.Picker()(0, picked)
		for board := part[0]; board < part[0]+part[1]; board++ {
			_, from, to := layout.Sector(board)
			for collision := range l.Len() {
				payload := l.Payload(collision, board)
				if !bytes.Equal(payload, whole.Payload(collision, board)) || int(picked[collision]) != whole.Pick(uint64(collision)) {
					t.Fatalf("collision %d differs on board %d", collision, board)
				}
				for i, last := 0, from; i < len(payload)/detector.HitBytes; i++ {
					phi := detector.HitAt(payload, i).Phi()
					if phi < last || phi >= to {
						t.Fatalf("collision %d has a hit out of place on board %d", collision, board)
					}
					last = phi
				}
			}
		}
	}
}

func TestBusyEventsComeInTrains(t *testing.T) {
	sc := sized(48, 12000)
	sc.Busy.Fraction, sc.Busy.Burst = 0.01, 8
	l := mustBuild(t, sc, 0, 1)
	const events = 2_000_000
	busy := 0.0
	for id := range uint64(events) {
		is := l.Truth(l.Pick(id)).Busy
		if is != l.Truth(l.Pick(id-id%8)).Busy {
			t.Fatalf("event %d differs from the head of its train", id)
		}
		if is {
			busy++
		}
	}
	if math.Abs(busy/events-0.01) > 0.001 {
		t.Errorf("%g of the events are busy", busy/events)
	}
}

func TestImpossibleScenariosAreRefused(t *testing.T) {
	tooBusy, noFile := sized(48, 12000), sized(48, 12000)
	tooBusy.Busy.Factor = 1e6
	noFile.Signal = []string{"absent.csv"}
	for want, sc := range map[string]scenario.Scenario{
		"at least 11 boards": sized(8, 2000), "event_bytes": sized(12, 600), "busy.factor": tooBusy, "absent.csv": noFile,
	} {
		if _, err := NewLibrary(sc, 0, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %s", err, want)
		}
	}
}

func BenchmarkNewLibrary(b *testing.B) {
	for _, boards := range []int{1, 60, 480} {
		b.Run(fmt.Sprint(boards), func(b *testing.B) {
			for b.Loop() {
				mustBuild(b, scenario.Default(), 0, boards)
			}
		})
	}
}

func BenchmarkPick(b *testing.B) {
	l := mustBuild(b, scenario.Default(), 0, 1)
	for id := uint64(0); b.Loop(); id++ {
		l.Pick(id)
	}
}
