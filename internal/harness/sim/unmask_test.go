package sim

import (
	"testing"
	"time"
)

// The unmask cannot be mirrored while the stores are paused, so nobody hears of it until its first ID is long past.
func TestALateUnmaskDoesNotReachDroppedPackets(t *testing.T) {
	var dropped int
	for seed := range uint64(20) {
		outcome, err := play(seed, nil, func(w *world) {
			w.readoutCount, w.beam, w.rate, w.runs, w.bufferBytes = 2, 9*time.Second, 20, 1, 1_000_000
			w.fed, w.extraBoard, w.feedersResend, w.noAftermath = true, true, false, true
			w.build()
			w.spillEvents = 100 * w.memoryEvents
			w.plan(fault{"masked feeder ahead", maskFeederAhead}, 3*time.Second, 2*time.Second)
			w.plan(fault{"stores paused", func(w *world, lasts time.Duration) {
				w.cards[1].delay(harmlessLag, lasts)
				for _, m := range w.stores {
					m.pause(lasts)
				}
			}}, 4500*time.Millisecond, 5*time.Second)
		})
		if err != nil {
			t.Fatal(err)
		}
		dropped += outcome.Seen["masked feeder's packet dropped"]
	}
	if dropped == 0 {
		t.Error("the feed dropped no packet, so nothing was tested")
	}
}
