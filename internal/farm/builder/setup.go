package builder

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
)

// setup is a wire.Setup, made ready for use.
type setup struct {
	wire.Setup
	menus    map[string]*menu.Menu
	readouts []site.Node // with the run's boards
}

// cabled is the site's readouts with a run's cabling. A run that records none has the site's.
func cabled(readouts []site.Node, cabling []int) ([]site.Node, error) {
	if len(cabling) == 0 {
		return readouts, nil
	}
	if len(cabling) != len(readouts) {
		return nil, fmt.Errorf("the run has %d readouts and the site file %d: put the file back until the run is built", len(cabling), len(readouts))
	}
	readouts, first := slices.Clone(readouts), 0
	for i, boards := range cabling {
		readouts[i].FirstBoard, readouts[i].Boards, first = first, boards, first+boards
	}
	return readouts, nil
}

// prepare reads a setup. It gives nil, and their versions, if this node cannot run some of its menus: the
// builder then offers no credit, but stays connected for the next.
func (c *connection) prepare(ctx context.Context, body []byte) (s *setup, refused []string, err error) {
	s = &setup{menus: map[string]*menu.Menu{}}
	if err := json.Unmarshal(body, &s.Setup); err != nil {
		return nil, nil, err
	}
	if s.readouts, err = cabled(c.readouts, s.Cabling); err != nil {
		return nil, nil, err
	}
	c.locating.Lock()
	c.locate(s.Epoch, s.Ledger, s.Stores, s.Moved)
	c.locating.Unlock()
	for version, text := range s.Menus {
		if m := c.menus[version]; m != nil {
			s.menus[version] = m
			continue
		}
		if len(text) == 0 {
			if text, err = c.fetchMenu(ctx, version); err != nil {
				return nil, nil, err
			}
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
		return nil, refused, nil
	}
	c.menus = s.menus
	return s, nil, nil
}

// costs describes the prescale levels of the setup's menus. A nil setup has none.
func (s *setup) costs() (all []wire.MenuCosts) {
	if s == nil {
		return nil
	}
	boards := boardsOf(s.readouts)
	for version, m := range s.menus {
		costs := wire.MenuCosts{Menu: version}
		for level := 0; level < m.Levels() && len(m.Lines) > 0; level++ {
			examined, fetched := m.EarlyShares(level, boards)
			costs.Levels = append(costs.Levels, wire.LevelCost{Examined: examined, Fetched: fetched})
			costs.Start = m.StartBoards(parcel.Setting{Level: level, Early: true}, boards)
		}
		all = append(all, costs)
	}
	return all
}
