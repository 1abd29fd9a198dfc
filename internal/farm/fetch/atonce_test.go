package fetch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// askOnLoopback begins a slice of 240 MB, and lists the readouts that are asked before any has answered.
func askOnLoopback(readouts int, attempt uint64) (f *Fetcher, asked []int) {
	f = &Fetcher{order: NewOrder(readouts), start: time.Now()}
	j := &Job{Attempt: attempt, Range: ids.Range{End: 2000}}
	for i := range readouts {
		n := site.Node{Index: i, FirstBoard: i, Boards: 1}
		f.sources = append(f.sources, &source{Node: n, conn: &link.Socket{}, eventBytes: 120_000 / float64(readouts)})
		j.Readouts = append(j.Readouts, n)
	}
	f.numberMachines()
	f.window.links = readouts
	f.window.linked(loopbackSegment)
	j.AskAll()
	for f.arrange(j); j.waiting.Len() > 0; {
		s, ok := f.grantNext(j)
		if !ok {
			break
		}
		asked = append(asked, s.Index)
	}
	return f, asked
}

func TestManyReadoutsOnTheBuildersMachineAreAskedAtOnceAndInOneOrder(t *testing.T) {
	_, one := askOnLoopback(480, 1)
	_, another := askOnLoopback(480, 2)
	if len(one) != 480 || !slices.Equal(one, another) {
		t.Errorf("two attempts asked %v and %v", one, another)
	}
	if f, _ := askOnLoopback(8, 1); f.window.taken > mostBytes {
		t.Errorf("eight readouts were asked for %d bytes at once", f.window.taken)
	}
}

func TestAPieceThatWaitsForItsBuilderIsNoLagOfItsReadout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent = 7
		f, asked := askOnLoopback(480, 1)
		for _, readout := range asked {
			if time.Sleep(time.Millisecond); readout != silent {
				(&receiver{Fetcher: f, source: f.sources[readout]}).answered()
			}
			if lagging := f.Laggards(); len(lagging) > 0 {
				t.Fatalf("while the builder was reading other pieces, it reported %v", lagging)
			}
		}
		for range 2 * timing.LagAfter / time.Millisecond {
			time.Sleep(time.Millisecond)
			f.ran()
		}
		if lagging := f.Laggards(); len(lagging) != 1 || lagging[0].Readout != silent {
			t.Errorf("with only readout %d left, it reported %v", silent, lagging)
		}
	})
}

func TestSlowReadoutsDoNotHideOneAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 12
		f, asked := askOnLoopback(480, 1)
		answer := func(readout int) { (&receiver{Fetcher: f, source: f.sources[readout]}).answered() }
		for _, readout := range asked[slow:] {
			time.Sleep(100 * time.Microsecond)
			answer(readout)
		}
		for range 2 * timing.LagAfter / time.Millisecond {
			time.Sleep(time.Millisecond)
			f.ran()
		}
		for _, readout := range asked[:slow] {
			answer(readout)
		}
		if lagging := f.Laggards(); len(lagging) != slow {
			t.Errorf("of %d slow readouts, it reported %v", slow, lagging)
		}
	})
}
