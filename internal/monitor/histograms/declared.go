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

// familyRecord has the histograms that were last stored for a [menu.Menu.Family].
type familyRecord struct {
	Watch []byte    `json:"watch,omitempty"`
	Given time.Time `json:"given"`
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
	if d, known := b.declared.Get(version); known {
		return d.(*declaration), nil
	}
	b.declaring.Lock()
	defer b.declaring.Unlock()
	if d, known := b.declared.Get(version); known {
		return d.(*declaration), nil
	}
	m, err := b.config.Menu(version)
	if err != nil {
		return nil, err
	}
	record, err := b.family(m)
	if err != nil {
		return nil, err
	}
	d := &declaration{given: record.Given, specs: map[histogram.ID]*histogram.Spec{}}
	if record.Watch != nil {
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
	b.declared.Add(version, d)
	return d, nil
}

// family returns the record of a menu's family. If there is none, as after a recovery, the menu's own text counts.
func (b *Book) family(m *menu.Menu) (familyRecord, error) {
	family := m.Family()
	record, found := b.families[family]
	if found {
		return record, nil
	}
	record, found, err := read[familyRecord](b.config, keyPrefix+"menu/"+family)
	if err == nil && !found {
		record.Watch, err = m.WatchText()
	}
	return record, err
}

// Declare makes a text's histograms those of its version, which must be stored already, and of the rest of its family. It
// reports whether the version had others until now.
func (b *Book) Declare(given *menu.Menu, now time.Time) (_ Saved, changed bool, _ error) {
	text, err := given.WatchText()
	if err != nil {
		return nil, false, err
	}
	stored, err := b.config.Menu(given.Version)
	if err != nil {
		return nil, false, err
	}
	b.declaring.Lock()
	defer b.declaring.Unlock()
	before, err := b.family(stored)
	if changed = !slices.Equal(before.Watch, text); err != nil || !changed && text == nil && before.Given.IsZero() {
		return nil, false, err
	}
	family, record, saved := given.Family(), familyRecord{text, now.UTC()}, Saved{newSave()}
	b.families[family] = record
	b.declared.Clear()
	b.change(Changes{Puts: map[string][]byte{keyPrefix + "menu/" + family: encode(record)}, saves: saved})
	return saved, changed, nil
}
