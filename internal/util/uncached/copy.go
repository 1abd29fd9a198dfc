// Package uncached copies to memory that nothing will read soon. An ordinary copy first
// reads its destination into the cache, which doubles the traffic to memory.
package uncached

// Copying is a copy in progress. A loop that is limited by arithmetic can do part of the copy at no extra cost: it
// copies whole cache lines from Done on, with non-temporal stores, and raises Done. The destination must not be read
// until Finish has returned. The zero value has nothing to copy.
type Copying struct {
	// Dst is the start of a cache line.
	Dst, Src    *byte
	Done, Bytes int
}
