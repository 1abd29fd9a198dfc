package builder

import (
	"context"
	"encoding/json"
	"slices"

	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu"
)

// setup is a wire.Setup, made ready for use.
type setup struct {
	wire.Setup
	menus map[string]*menu.Menu
}

// prepare reads a setup. It gives nil, and their versions, if this node cannot run some of its menus: the
// builder then offers no credit, but stays connected for the next.
func (c *connection) prepare(ctx context.Context, body []byte) (s *setup, refused []string, err error) {
	s = &setup{menus: map[string]*menu.Menu{}}
	if err := json.Unmarshal(body, &s.Setup); err != nil {
		return nil, nil, err
	}
	if len(s.Stores) > 0 {
		c.stores.SetStores(s.Stores)
	}
	c.fetcher.Move(s.Moved)
	for version, text := range s.Menus {
		if c.setup != nil && c.setup.menus[version] != nil {
			s.menus[version] = c.setup.menus[version]
			continue
		}
		m, err := menu.ParseStored(version, text)
		if err == nil {
			err = judge.Check(ctx, m)
		}
		if err != nil {
			c.Log.Error("refusing work: this program cannot run the menu", "menu", version, "error", err)
			refused = append(refused, version)
		}
		s.menus[version] = m
	}
	if slices.Sort(refused); len(refused) > 0 {
		s = nil
	}
	return s, refused, nil
}
