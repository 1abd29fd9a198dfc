package builder

import (
	"context"
	"sync"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/menu"
)

// mostParsed is how many menus a builder holds. The beam and the backlog each use one or two at a time, and a few more may be coming.
const mostParsed = 2 * menu.CachedMenus

// parsedMenus holds the menus that were last used. Its zero value is ready.
type parsedMenus struct {
	once    sync.Once
	recent  *lru.Cache
	loading sync.Mutex // so that slices that come together wait for one reading
}

func (p *parsedMenus) cache() *lru.Cache {
	p.once.Do(func() { p.recent = lru.New(mostParsed) })
	return p.recent
}

// get returns a menu if it is held, and otherwise nil.
func (p *parsedMenus) get(version string) *menu.Menu {
	held, _ := p.cache().Get(version)
	m, _ := held.(*menu.Menu)
	return m
}

// offer keeps a menu that has just been read. Only one of the newest may take another's place.
func (p *parsedMenus) offer(m *menu.Menu, newest bool) {
	if newest || p.cache().Len() < mostParsed {
		p.cache().Add(m.Version, m)
	}
}

// loadMenu returns a menu that this node can run, and reads it again if it is no longer held. The text may be empty.
func (b *Builder) loadMenu(ctx context.Context, version string, text []byte) (_ *menu.Menu, err error) {
	if m := b.parsed.get(version); m != nil {
		return m, nil
	}
	b.parsed.loading.Lock()
	defer b.parsed.loading.Unlock()
	if m := b.parsed.get(version); m != nil {
		return m, nil
	}
	if len(text) == 0 {
		if text, err = b.fetchMenu(ctx, version); err != nil {
			return nil, err
		}
	}
	m, err := menu.ParseStored(version, text)
	if err == nil {
		b.parsed.offer(m, true)
	}
	return m, err
}
