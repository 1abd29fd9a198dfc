package fetch

import (
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/transport/link"
)

type throttleCalls []int

func (c *throttleCalls) Throttle(bytes int) { *c = append(*c, bytes) }

func TestAThrottleBelievesOnlyWhatTheKernelShows(t *testing.T) {
	var calls throttleCalls
	th := throttle{socket: &calls}
	for _, step := range []struct {
		what            string
		wanted          int
		path            link.Path
		inFlight, calls int
	}{
		{"there is no port", 0, link.Path{Window: 65536, WindowLimit: 65536}, 0, 0},
		{"the kernel does not tell", 29000, link.Path{}, 0, 0},
		{"a larger window has been advertised", 29000, link.Path{Window: 65536, WindowLimit: 65536}, 65536, 1},
		{"that window is used up", 29000, link.Path{Window: 28672, WindowLimit: 28672}, 28672, 1},
		{"the kernel has lifted the limit", 29000, link.Path{Window: 90000, WindowLimit: 90000}, 90000, 2},
		{"the port has overflowed", 20480, link.Path{Window: 28672, WindowLimit: 28672}, 28672, 3},
		{"the window has grown", 40960, link.Path{Window: 20480, WindowLimit: 20480}, 40960, 4},
	} {
		if got := th.adjust(step.wanted, step.path); got != step.inFlight || len(calls) != step.calls {
			t.Errorf("%s: %d bytes may be in flight, after the calls %v", step.what, got, calls)
		}
	}
}

func TestNoGrantCanPutMuchMoreInFlightThanTheRoomThatItTakes(t *testing.T) {
	var w window
	for _, inFlight := range []int{0, w.pieceBytes(), w.limit() / 2, 10 * w.limit()} {
		for events := uint64(1); events < 16000; events *= 2 {
			a := w.allow(events, 250, 1, inFlight)
			most := a.maxBytes
			if inFlight > 0 {
				most = min(most, inFlight)
			}
			if a.room > w.limit()/2 || most > a.room*5/4+ethernetSegment {
				t.Errorf("for %d events on a link limited to %d bytes, the allowance is %+v", events, inFlight, a)
			}
		}
	}
}

func TestOneGrantCoversAPartThatIsLargerThanTheWindow(t *testing.T) {
	var grants atomic.Int64
	r := startRig(t, 3, ids.Range{First: 20_100, End: 20_130}, func(*exchange) { grants.Add(1) })
	const limit = usualSegments * 8948 // a quarter of this is the least that loopback's large packets allow
	r.change(func() { r.window.segment, r.window.ceiling, r.window.needed = 8948, limit, 2*limit })
	r.build(r.job(0, 8000), nil) // which uses up the large window that a link over loopback starts with
	grants.Store(0)
	j := r.job(20_000, 21_000)
	if r.build(j, nil); grants.Load() != 3 || j.Bytes < 3*limit {
		t.Errorf("%d bytes from three readouts took %d grants", j.Bytes, grants.Load())
	}
	r.recovers()
}

func TestPartsAreCutOnlyOnAPortThatIsBothShortAndSlow(t *testing.T) {
	for _, c := range []struct {
		window window
		cut    bool
	}{{window{portShort: true}, true}, {window{portShort: true, needed: 1 << 20}, false}, {window{}, false}} {
		if a := c.window.allow(1000, 250, 1, c.window.linkBytes()); (a.events < 1000) != c.cut {
			t.Errorf("with %+v the allowance is %+v", c.window, a)
		}
	}
}

// Each further round trip wakes the readout's machine again, and waits for it if it is starved.
func TestOnATunnelAHotBoardsPartComesInOneRoundTrip(t *testing.T) {
	const hotPartBytes = 550_000
	if w := (window{links: 480, segment: 59948}); w.linkBytes() < hotPartBytes || w.linkBytes() > w.pieceBytes() {
		t.Errorf("a link may have %d bytes in flight, of a window of %d", w.linkBytes(), w.limit())
	}
}
