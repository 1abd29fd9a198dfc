package fetch

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// bursts plays a slice of 120 readouts on 30 machines, whose pieces land one at a time. It lists the machines that were
// sent grants after each piece.
func bursts(events uint64) (machines [][]int) {
	const readouts, tunnelSegment = 120, 60_000
	f, j := &Fetcher{order: NewOrder(readouts)}, &Job{Range: ids.Range{End: events}}
	for i := range readouts {
		n := site.Node{Index: i, Host: fmt.Sprint(i % 30), FirstBoard: i, Boards: 1}
		f.sources, j.Readouts = append(f.sources, &source{Node: n, conn: &link.Socket{}, eventBytes: 250}), append(j.Readouts, n)
	}
	f.numberMachines()
	f.window.linked(tunnelSegment)
	j.AskAll()
	f.arrange(j)
	var underWay []Request
	for j.waiting.Len() > 0 {
		var burst []int
		for j.waiting.Len() > 0 {
			s, ok := f.grantNext(j)
			if !ok {
				break
			}
			burst, underWay = append(burst, s.machine), append(underWay, s.granted[len(s.granted)-1])
		}
		if len(burst) > 0 {
			machines = append(machines, burst)
		}
		f.free(&underWay[0])
		underWay = underWay[1:]
	}
	return machines
}

func TestTheReadoutsOfOneMachineAreAskedInOneBurst(t *testing.T) {
	for _, burst := range bursts(600)[1:] {
		if len(burst) != 4 || slices.Min(burst) != slices.Max(burst) {
			t.Fatalf("one burst went to the machines %v", burst)
		}
	}
}

func TestLargePartsAreAskedOfDifferentMachines(t *testing.T) {
	if first := bursts(3000)[0]; len(first) < 4 || len(slices.Compact(slices.Clone(first))) < len(first) {
		t.Errorf("the first grants went to the machines %v", first)
	}
}
