package histograms

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/internal/selection/menu"
)

// mostDeclared is how many menus' histograms stay in memory.
const mostDeclared = 256

type declaredKey struct {
	version string
	edits   uint64
}

// declaration is the histograms of one menu.
type declaration struct {
	model.DeclaredHistograms
	given time.Time
	specs map[histogram.ID]*histogram.Spec
}

// Declared returns the histograms of a stored menu. The version must be whole, and without payloads.
func (b *Book) Declared(version string) (model.DeclaredHistograms, error) {
	d, err := b.declaration(version)
	if err != nil {
		return model.DeclaredHistograms{}, err
	}
	return d.DeclaredHistograms, nil
}

func (b *Book) declaration(version string) (*declaration, error) {
	key := declaredKey{version, b.edits.Load()}
	if d, known := b.declared.Get(key); known {
		return d.(*declaration), nil
	}
	b.declaring.Lock()
	defer b.declaring.Unlock()
	if d, known := b.declared.Get(key); known {
		return d.(*declaration), nil
	}
	m, err := b.config.Menu(version)
	if err != nil {
		return nil, err
	}
	record, edited := b.config.Family(m.Family())
	if !edited {
		if record.Watch, err = m.WatchText(); err != nil {
			return nil, err
		}
	}
	d := &declaration{given: record.Given, specs: map[histogram.ID]*histogram.Spec{}}
	if len(record.Watch) > 0 {
		if watch, err := menu.ParseWatch(record.Watch); err != nil {
			b.config.Log.Warn("this program cannot read a menu's histograms", "menu", version, "error", err)
		} else {
			d.Watch, d.Specs = record.Watch, watch.Specs
		}
	}
	for _, plot := range slices.Concat(m.Plots(), boardwatch.Specs(b.config.Boards, m.Algorithms)) { // the menu's own of that name takes its place
		if !slices.ContainsFunc(d.Specs, func(s histogram.Spec) bool { return s.Name == plot.Name }) {
			d.Specs = append(d.Specs, plot)
		}
	}
	for i := range d.Specs {
		d.specs[d.Specs[i].ID()] = &d.Specs[i]
	}
	sum := sha256.Sum256(encode(d.DeclaredHistograms))
	d.Edition = hex.EncodeToString(sum[:8])
	b.declared.Add(key, d)
	return d, nil
}

// ForgetDeclared must be called when a family's histograms change, and before Config.Family can return again. It never waits.
func (b *Book) ForgetDeclared() { b.edits.Add(1) }
