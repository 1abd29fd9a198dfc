package fetch

import (
	"math/rand/v2"
	"testing"
	"time"
)

// port is a model of a builder's link: one queue, drained at a fixed rate, a round trip from the readouts.
type port struct {
	segment, queueBytes int
	bytesPerSecond      float64
	roundTrip           time.Duration
	chanceLoss          float64       // share of pieces that lose a packet whatever the queue
	stall               time.Duration // added to every twentieth piece, as a busy processor does
}

// outcome describes the second half of a run, when the window has settled.
type outcome struct {
	linkShare, overflowShare float64
	least, most              int // limits
}

// saturate keeps the window full for so long.
func (p port) saturate(w *window, from, length time.Duration) outcome {
	type flight struct {
		arrival
		lossy bool
	}
	var (
		flying                   []flight
		fates                    [64]fate // by connection
		now, idleAt, settled     = from, from, from + length/2
		bytes, pieces, overflows int
	)
	random := rand.New(rand.NewPCG(1, 2))
	o := outcome{least: mostBytes}
	w.linked(p.segment)
	for n := 0; now < from+length; n++ {
		for size := w.pieceBytes(); w.take(size); {
			began := max(now+p.roundTrip, idleAt)
			idleAt = began + time.Duration(float64(size)/p.bytesPerSecond*1e9)
			overflow := (idleAt-now-p.roundTrip).Seconds()*p.bytesPerSecond > float64(p.queueBytes)
			if overflow && now > settled {
				overflows++
			}
			flying = append(flying, flight{arrival{bytes: size, granted: now, began: began, ended: idleAt}, overflow || random.Float64() < p.chanceLoss})
		}
		f := flying[0]
		if n%20 == 0 {
			f.began, f.ended = f.began+p.stall, f.ended+p.stall
		}
		flying, now = flying[1:], max(now, f.ended)
		f.ended, f.previous, fates[n%len(fates)] = now, fates[n%len(fates)], fate{f.granted, f.lossy}
		w.give(f.bytes)
		w.learn(f.arrival)
		if now > settled {
			bytes, pieces, o.least, o.most = bytes+f.bytes, pieces+1, min(o.least, w.limit()), max(o.most, w.limit())
		}
	}
	o.linkShare, o.overflowShare = float64(bytes)/(length/2).Seconds()/p.bytesPerSecond, float64(overflows)/float64(pieces)
	for _, f := range flying {
		w.give(f.bytes)
	}
	return o
}

const gigabit = 119e6

var (
	shallow = port{segment: 1448, queueBytes: 125_000, bytesPerSecond: gigabit, roundTrip: 100 * time.Microsecond}
	jumbo   = port{segment: 8948, queueBytes: 128_000, bytesPerSecond: gigabit, roundTrip: 100 * time.Microsecond}
)

func TestWindowSuitsThePort(t *testing.T) {
	const micro = time.Microsecond
	for _, c := range []struct {
		name          string
		port          port
		leastLimit    int
		leastShare    float64
		overflowShare float64
	}{
		{name: "shallow", port: shallow, leastShare: 0.99},
		{name: "shallow, and stalls", port: port{1448, 125_000, gigabit, 100 * micro, 0, 5000 * micro}, leastLimit: 90_000},
		{name: "shallower than usual", port: port{1448, 40_000, gigabit, 100 * micro, 0, 0}, leastShare: 0.95, overflowShare: 0.01},
		{name: "shallow, with jumbo frames", port: jumbo, leastShare: 0.95, overflowShare: 0.01},
		{name: "25 Gbit/s", port: port{1448, 4 << 20, 25 * gigabit, 100 * micro, 0, 0}, leastLimit: 1 << 20, leastShare: 0.99},
		{name: "25 Gbit/s, shallow", port: port{1448, 512 << 10, 25 * gigabit, 50 * micro, 0, 0}, leastShare: 0.95, overflowShare: 0.01},
		{name: "far away", port: port{1448, 125_000, gigabit, 2000 * micro, 0, 0}, leastShare: 0.99},
		{name: "busy loopback", port: port{65483, 1 << 30, 3e9, 50 * micro, 0.001, 30_000 * micro}, leastLimit: 4_000_000},
		{name: "tunnel that loses packets", port: port{59948, 1 << 30, 200e6, 1500 * micro, 0.005, 0}, leastLimit: 64 * 58_000},
	} {
		t.Run(c.name, func(t *testing.T) {
			o := c.port.saturate(&window{}, 0, 2*time.Minute)
			if o.least < c.leastLimit || o.linkShare < c.leastShare || o.overflowShare > c.overflowShare {
				t.Errorf("%+v", o)
			}
		})
	}
}

func TestWindowRecoversWhenOverflowEnds(t *testing.T) {
	var w window
	if o := jumbo.saturate(&w, 0, 2*time.Second); o.least > jumbo.queueBytes {
		t.Fatalf("the limit never fell below %d", o.least)
	}
	deep := jumbo
	deep.queueBytes = 1 << 30
	if o := deep.saturate(&w, 3*time.Second, 2*time.Minute); o.least != usualSegments*jumbo.segment {
		t.Errorf("the limit stayed at %d", o.least)
	}
}

func TestWindowNeverSplitsAPacket(t *testing.T) {
	var w window
	port{segment: 59948, queueBytes: 1 << 30, bytesPerSecond: 200e6, roundTrip: time.Millisecond, chanceLoss: 0.5}.saturate(&w, 0, 10*time.Second)
	if w.limit() != leastSegments*59948 || w.pieceBytes() < 58_000 {
		t.Errorf("limit %d, pieces of %d", w.limit(), w.pieceBytes())
	}
}

func TestWindowFollowsTheSmallestSegment(t *testing.T) {
	var w window
	for _, segment := range []int{65483, 8948, 0, 65483} {
		w.linked(segment)
	}
	if w.limit() != usualSegments*8948 {
		t.Errorf("limit %d", w.limit())
	}
}

func TestOnlyAnEmptyWindowTakesTooMuch(t *testing.T) {
	var w window
	if huge := 2 * w.limit(); !w.take(huge) || w.take(1) {
		t.Error("a huge piece must go, and alone")
	}
}

func TestLossNeedsBothEnds(t *testing.T) {
	var l lossWatch
	for i, step := range []struct {
		what             string // of the piece before
		outOfOrder, lost uint32
		lossy            bool
	}{
		{"none", 3, 0, false},
		{"reordered", 3, 0, false},
		{"probed needlessly", 9, 1, false},
		{"lost a packet", 9, 2, true},
		{"clean, and the probe is now known to have been needless", 12, 1, false},
		{"reordered and sent again needlessly", 12, 2, false},
	} {
		if got := l.next(time.Duration(i+1), step.outOfOrder, step.lost); got != (fate{time.Duration(i), step.lossy}) {
			t.Errorf("%s: %+v", step.what, got)
		}
	}
}
