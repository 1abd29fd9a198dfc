package export

import (
	"context"
	"sync"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// Maker writes the table of any one block of a run, for a caller that itself keeps track of which blocks need one. Each
// table has the columns of all the menus that the Maker has met so far. A Maker is safe for concurrent use.
type Maker struct {
	columns sync.RWMutex // held for writing while columns are added
	e       *exporter
}

// NewMaker prepares to write tables into c.Dir, which must be empty. The caller must Close the Maker.
func NewMaker(ctx context.Context, c Config) (*Maker, error) {
	c.Blocks, c.Follow = archive.AllBlocks, true
	e := newExporter(c)
	e.forAnyMenu = true
	if err := e.prepare(ctx); err != nil {
		e.close()
		return nil, err
	}
	return &Maker{e: e}, nil
}

// Close stops the workers that run the algorithms.
func (m *Maker) Close() { m.e.close() }

// SetFlags gives the run's present flags to the records of the tables that are written from now on.
func (m *Maker) SetFlags(flags model.BoardFlags) { m.e.flags.Store(&flags) }

// Write writes the table of a closed block.
func (m *Maker) Write(ctx context.Context, b model.Block) (File, error) {
	if err := m.addColumnsOf(ctx, b); err != nil {
		return File{}, err
	}
	m.columns.RLock()
	defer m.columns.RUnlock()
	o, err := m.e.block(ctx, b, false)
	return o.File, err
}

func (m *Maker) addColumnsOf(ctx context.Context, b model.Block) error {
	m.columns.RLock()
	known := m.e.hasMenusOf(b) && m.e.menusLaidOut == len(m.e.ordered)
	m.columns.RUnlock()
	if known {
		return nil
	}
	m.columns.Lock()
	defer m.columns.Unlock()
	var versions []string
	for _, share := range b.EveryShare() {
		versions = append(versions, share.Menu)
	}
	m.e.AlsoMenus = versions
	var run model.RunInfo // with no blocks to look through
	run.Menu = b.Menu
	err := m.e.layOut(ctx, run)
	if err != nil {
		m.e.menusLaidOut = 0 // so that no table is written with the columns half laid out
	}
	return err
}
