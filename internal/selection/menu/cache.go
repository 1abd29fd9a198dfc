package menu

import "sync"

// Cache parses each stored menu once, for readers that meet the same one in block
// after block. The zero value is ready, and is safe for concurrent use. The menus
// that it returns are shared, so they must not be changed.
type Cache struct{ parsed, outlined sync.Map }

// ParseStored is the function of that name, remembered.
func (c *Cache) ParseStored(version string, text []byte) (*Menu, error) {
	return remember(&c.parsed, ParseStored, version, text)
}

// Outline is the function of that name, remembered.
func (c *Cache) Outline(version string, text []byte) (*Menu, error) {
	return remember(&c.outlined, Outline, version, text)
}

// remember keys by the text too, so that a file with a wrong one is still refused.
func remember(known *sync.Map, parse func(string, []byte) (*Menu, error), version string, text []byte) (*Menu, error) {
	key := [2]string{version, string(text)}
	if m, ok := known.Load(key); ok {
		return m.(*Menu), nil
	}
	m, err := parse(version, text)
	if err == nil {
		known.Store(key, m)
	}
	return m, err
}
