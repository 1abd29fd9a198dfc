package fetch

// A readout's part of a slice is often larger than the whole window. The builder could ask for it in many small pieces,
// but each piece wakes both programs. Instead the builder throttles each link, so that TCP keeps only a share of the
// window in the network. One grant then covers the whole part, and takes only that share.

import "valmont.example/kestrel/internal/transport/link"

// windowUnit is a multiple of the unit in which TCP advertises windows. The kernel would round any other size up.
const windowUnit = 2048

// throttle is the limit on one link's bytes in flight.
type throttle struct {
	socket interface{ Throttle(bytes int) }
	bytes  int // as last set; 0 if it never was
}

// adjust sets the limit to about the wanted number of bytes, and returns the most bytes that the link can really have in
// flight. It returns 0 if there is no known limit. path is the link's present state.
func (t *throttle) adjust(wanted int, path link.Path) (inFlight int) {
	if wanted == 0 || path.WindowLimit == 0 {
		return 0
	}
	// The kernel acknowledges every second packet at once, so a smaller window would wait for its timer.
	wanted = max(wanted/windowUnit, 2*path.SegmentBytes/windowUnit+1) * windowUnit
	if lifted := path.WindowLimit > t.bytes; lifted || wanted < t.bytes || wanted > t.bytes+t.bytes/8 {
		t.bytes = wanted
		t.socket.Throttle(wanted)
	}
	return max(t.bytes, path.Window)
}

// cutsParts reports whether parts are asked for in small pieces all the same. That is so on a port that is short, and too
// slow for the window to have grown. Such a port brings few pieces a second, so packets are scarcer than messages. A
// piece that goes in one burst needs half as many acknowledgements, and is less often sent again for no reason.
func (w *window) cutsParts() bool {
	return w.portShort && w.hasPort() && w.needed <= usualSegments*w.segmentBytes()
}

// allowance is what one grant asks for.
type allowance struct {
	events   uint64
	maxBytes int // as in wire.Grant
	room     int // that it takes in the window
}

// allow sizes the next grant of a request for some events. eventBytes is their expected size, and sent is the share of
// that which is expected to cross the port. inFlight is the link's limit, as throttle.adjust returns it.
func (w *window) allow(events uint64, eventBytes, sent float64, inFlight int) allowance {
	throttled, pieceBytes := inFlight > 0 && inFlight <= w.limit()/2 && !w.cutsParts(), w.pieceBytes()
	if throttled {
		pieceBytes = mostPieceBytes
	}
	most := max(1, uint64(float64(pieceBytes)/(eventBytes*sent)))
	pieces := (events + most - 1) / most
	a := allowance{events: (events + pieces - 1) / pieces}
	expected, segment := int(float64(a.events)*eventBytes), w.segmentBytes()
	a.room = max(int(float64(expected)*sent), segment) // the smallest message is a packet too
	// Some leeway saves a second message for events that are a little larger than usual.
	a.maxBytes = expected + max(expected/4, segment)
	if throttled && a.room >= inFlight {
		a.room = inFlight
	} else if w.hasPort() {
		return a
	}
	a.maxBytes = max(a.maxBytes, mostPieceBytes) // however large the events are, they cannot overflow a port
	return a
}
