package builder

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// setup is a wire.Setup, made ready for use.
type setup struct {
	wire.Setup
	menus    map[string]*knownMenu // those that this node can run
	unread   bool                  // some of the others have yet to be tried
	readouts []site.Node           // with the run's boards
}

// cabled is the site's readouts with a run's cabling. A run that records none has the site's.
func cabled(readouts []site.Node, cabling []int) ([]site.Node, error) {
	if len(cabling) == 0 {
		return readouts, nil
	}
	if len(cabling) != len(readouts) {
		return nil, fmt.Errorf("the run has %d readouts and the site file %d: put the file back until the run is built", len(cabling), len(readouts))
	}
	return model.Detector{Cabling: cabling}.Cable(readouts), nil
}

// decode gives a setup that has only the menus which this node has read already.
func (c *connection) decode(body []byte) (s *setup, err error) {
	s = &setup{menus: map[string]*knownMenu{}}
	if err := json.Unmarshal(body, &s.Setup); err != nil {
		return nil, err
	}
	if s.readouts, err = cabled(c.readouts, s.Cabling); err != nil {
		return nil, err
	}
	c.locating.Lock()
	c.locate(s.Epoch, s.Ledger, s.Stores, s.Moved)
	c.locating.Unlock()
	for version := range s.Menus {
		if m := c.knownMenu(version, s.readouts); m != nil {
			s.menus[version] = m
		}
	}
	if s.unread = len(s.menus) < len(s.Menus); !s.unread && len(s.menus) > 0 {
		c.menus.Store(&s.menus)
	}
	return s, nil
}

// knownMenu is all that is kept of each menu that this node can run. A backlog can have any number of them.
type knownMenu struct {
	boards   int // of the detector that costs is for
	costs    wire.MenuCosts
	prepared chan struct{} // closed once its algorithms are set up
}

func (b *Builder) knownMenu(version string, readouts []site.Node) *knownMenu {
	if known := b.menus.Load(); known != nil && (*known)[version] != nil && (*known)[version].boards == boardsOf(readouts) {
		return (*known)[version]
	}
	return nil
}

// readMenus returns a copy of a setup with all the menus that this node can run, and lists the others.
func (c *connection) readMenus(ctx context.Context, partial *setup) (s *setup, refused []string, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	s = &setup{Setup: partial.Setup, menus: map[string]*knownMenu{}, readouts: partial.readouts}
	for version, text := range s.Menus {
		if m := cmp.Or(partial.menus[version], c.knownMenu(version, s.readouts)); m != nil {
			s.menus[version] = m
			continue
		}
		carried := len(text) > 0
		if !carried {
			if text, err = c.fetchMenu(ctx, version); err != nil {
				return nil, nil, err
			}
		}
		m, err := menu.ParseStored(version, text)
		if err != nil {
			c.Log.Error("refusing work: this program cannot run the menu", "menu", version, "error", err)
			refused = append(refused, version)
			continue
		}
		s.menus[version] = &knownMenu{boardsOf(s.readouts), costsOf(m, boardsOf(s.readouts)), make(chan struct{})}
		c.parsed.offer(m, carried)
		go c.keepPreparing(context.WithoutCancel(ctx), m, s.menus[version]) // the menu stays known after this connection has ended
	}
	slices.Sort(refused)
	c.menus.Store(&s.menus)
	s.awaitPrepared()
	return s, refused, nil
}

// takeSetup follows a setup. A wide menu takes longer to read than a builder may be silent, so one that is at work
// reads it on the side, and goes on with the slices of its other menus.
func (c *connection) takeSetup(ctx context.Context, body []byte, attempts *sync.WaitGroup) error {
	partial, err := c.decode(body)
	if err != nil {
		return err
	}
	var first bool
	c.locked(func(now time.Duration) {
		first = c.setup == nil
		c.session.Follow(now, &partial.Setup)
	})
	if first {
		s, refused, err := c.readMenus(ctx, partial)
		if err == nil {
			c.follow(ctx, nil, s, refused, attempts)
		}
		return err
	}
	if c.follow(ctx, nil, partial, nil, attempts); partial.unread {
		attempts.Go(func() {
			if s, refused, err := c.readMenus(ctx, partial); err == nil {
				c.follow(ctx, partial, s, refused, attempts)
			} else if c.out.Close(); ctx.Err() == nil {
				c.Log.Error("left the dispatcher", "error", err)
			}
		})
	}
	return nil
}

// follow puts a setup in place, unless it completes an earlier one that has since been replaced.
func (c *connection) follow(ctx context.Context, completes, s *setup, refused []string, attempts *sync.WaitGroup) {
	costs := s.costs()
	c.locked(func(now time.Duration) {
		if c.ended || completes != nil && completes != c.setup {
			return
		}
		if s.unread { // what was refused stays so until it has been tried again
			refused = slices.DeleteFunc(slices.Clone(c.refused), func(version string) bool {
				_, needed := s.Menus[version]
				return !needed
			})
		}
		waiting := c.waiting
		c.setup, c.refused, c.waiting = s, refused, nil
		c.showRefused(refused)
		c.session.Describe(now, costs)
		for _, assign := range waiting {
			c.begin(ctx, now, assign, attempts)
		}
	})
}

// showRefused tells control of the menus that slices may be waiting for.
func (b *Builder) showRefused(versions []string) {
	b.showing.Lock()
	defer b.showing.Unlock()
	for _, version := range slices.Concat(b.shownRefused, versions) {
		b.Metrics.Gauge(telemetry.Labelled(model.MenuUnbuildable, version)).SetFlag(slices.Contains(versions, version))
	}
	b.shownRefused = versions
}

// costs lists those of the setup's menus.
func (s *setup) costs() (all []wire.MenuCosts) {
	for _, m := range s.menus {
		all = append(all, m.costs)
	}
	return all
}

// costsOf describes a menu's prescale levels.
func costsOf(m *menu.Menu, boards int) wire.MenuCosts {
	costs := wire.MenuCosts{Menu: m.Version}
	for level := 0; level < m.Levels() && len(m.Lines) > 0; level++ {
		examined, fetched := m.EarlyShares(level, boards)
		costs.Levels = append(costs.Levels, wire.LevelCost{Examined: examined, Fetched: fetched})
		costs.Start = m.StartBoards(parcel.Setting{Level: level, Early: true}, boards)
	}
	return costs
}
