package fetch

// A rack of farm nodes that starts under beam opens hundreds of thousands of links. The beam's grants wait in the
// readouts' queues behind every handshake that is under way. So a builder opens its links a few at a time, and fewer the
// larger the farm is (journal/two-thousand-nodes.md). A link that has broken is opened again at once, because events
// are waiting for it.

import (
	"sync"
	"time"
)

const (
	// The whole farm opens about one link at a time for each readout, or leastFarmWide if that is more.
	leastFarmWide = 256
	// mostHandshakes bounds the links that one builder opens at a time.
	mostHandshakes = 32
	// longestTurn is how long a readout that does not answer can keep a builder from calling the next.
	longestTurn = 100 * time.Millisecond
)

// firstLinks gives out the turns in which a builder opens its first link to each readout.
type firstLinks struct {
	turns chan struct{}
	// restFactor is the rest after each turn, in lengths of that turn. It is 0 unless the builder's share is less than one link.
	restFactor float64
}

func newFirstLinks(readouts, builders int) firstLinks {
	share := float64(max(readouts, leastFarmWide)) / float64(max(builders, 1))
	return firstLinks{turns: make(chan struct{}, min(max(int(share), 1), mostHandshakes)), restFactor: max(1/share-1, 0)}
}

// await waits for a turn. The caller calls done once its link is open or has failed, and may call it again.
func (l firstLinks) await(stop <-chan struct{}) (done func()) {
	select {
	case l.turns <- struct{}{}:
	case <-stop:
		return func() {}
	}
	began, pass := time.Now(), sync.OnceFunc(func() { <-l.turns })
	time.AfterFunc(longestTurn, pass)
	return sync.OnceFunc(func() { time.AfterFunc(time.Duration(l.restFactor*float64(time.Since(began))), pass) })
}
