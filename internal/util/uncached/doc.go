// Package uncached copies to memory that nothing will read soon. An ordinary copy first
// reads its destination into the cache, which doubles the traffic to memory.
package uncached
