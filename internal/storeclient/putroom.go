package storeclient

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/internal/site"
)

// A store's chance of getting a result or an archive follows the free room on its disk, within these multiples of the
// mean. The lower bound lets the client find out that a full disk has been freed, and the upper one keeps a new disk
// from getting more than it can write.
const leastPutWeight, mostPutWeight = 0.02, 2.0

// noteFree remembers the free bytes that a store reported at the start of a Put.
func (c *Client) noteFree(store site.Node, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[store.Name()].freeBytes = max(bytes, 1)
}

// drawByRoom returns the stores in a random order, in which those with more free room tend to come first.
func (c *Client) drawByRoom(stores []site.Node) []site.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sum, known float64
	free := make([]float64, len(stores))
	for i, store := range stores {
		if free[i] = float64(c.peers[store.Name()].freeBytes); free[i] > 0 {
			sum, known = sum+free[i], known+1
		}
	}
	// Of several exponential delays, each is the shortest with a chance in proportion to its rate.
	random, delay := rand.New(c.config.Clock), make(map[int]float64, len(stores))
	for i, store := range stores {
		weight := 1.0
		if free[i] > 0 {
			weight = min(max(free[i]/(sum/known), leastPutWeight), mostPutWeight)
		}
		delay[store.Index] = random.ExpFloat64() / weight
	}
	return slices.SortedFunc(slices.Values(stores), func(a, b site.Node) int { return cmp.Compare(delay[a.Index], delay[b.Index]) })
}
