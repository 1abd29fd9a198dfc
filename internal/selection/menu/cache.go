package menu

import (
	"sync"

	"k8s.io/utils/lru"
)

// CachedMenus is how many menus a cache keeps. A parsed menu of 1,000 lines takes about 10 MB,
// and a site may be recalibrated hundreds of times, but only a few menus are in use at once.
const CachedMenus = 4

// Cache spares readers that meet the same stored menu in block after block from parsing it each
// time. The zero value is ready, and is safe for concurrent use. The menus that it
// returns are shared, so they must not be changed.
type Cache struct {
	mu     sync.Mutex
	recent *lru.Cache
}

// cacheKey includes the text, so that a file which has the wrong text for its version is still refused.
type cacheKey struct {
	version, text string
	outline       bool
}

// ParseStored is the package's ParseStored with a cache.
func (c *Cache) ParseStored(version string, text []byte) (*Menu, error) {
	return parseWithPayloads(version, text, func(version string, text []byte) (*Menu, error) {
		return c.remember(cacheKey{version, string(text), false}, parseStored)
	})
}

// Outline is the package's Outline with a cache.
func (c *Cache) Outline(version string, text []byte) (*Menu, error) {
	return parseWithPayloads(version, text, func(version string, text []byte) (*Menu, error) {
		return c.remember(cacheKey{version, string(text), true}, outline)
	})
}

func (c *Cache) remember(key cacheKey, parse func(string, []byte) (*Menu, error)) (*Menu, error) {
	c.mu.Lock()
	if c.recent == nil {
		c.recent = lru.New(CachedMenus)
	}
	parsed, known := c.recent.Get(key)
	if !known { // callers that come together, as the readers of a run's blocks do, wait for one parse
		parsed = sync.OnceValues(func() (*Menu, error) { return parse(key.version, []byte(key.text)) })
		c.recent.Add(key, parsed)
	}
	c.mu.Unlock()
	return parsed.(func() (*Menu, error))()
}
