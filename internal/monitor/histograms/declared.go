package histograms

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/internal/selection/menu"
)

// mostDeclared is how many menus' histograms stay in memory.
const mostDeclared = 256

// familyRecord is the form in which site version 3 stores the histograms of a [menu.Menu.Family].
type familyRecord struct {
	Watch []byte    `json:"watch,omitempty"`
	Given time.Time `json:"given"`
}

func familyKey(m *menu.Menu) string { return keyPrefix + "menu/" + m.Family() }

type declaredKey struct {
	version string
	edits   uint64
}

// declaration is the histograms of one menu.
type declaration struct {
	model.DeclaredHistograms
	family     string
	given      time.Time
	references []ids.Run
	specs      map[histogram.ID]*histogram.Spec
	// earlier returns those that the ledger has from before the latest edits, the newest first.
	earlier func() []*declaration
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
		earlier, err := b.outsideLedger(m)
		if err != nil {
			return nil, err
		}
		record = model.FamilyHistograms{Watch: earlier.Watch, Given: earlier.Given}
	}
	family, plots := m.Family(), slices.Concat(m.Plots(), boardwatch.Specs(b.config.Boards, m.Algorithms))
	d := b.declare(family, record.Watch, record.Given, plots)
	d.earlier = sync.OnceValue(func() (list []*declaration) {
		for _, earlier := range record.Earlier {
			list = append(list, b.declare(family, earlier.Watch, earlier.Given, plots))
		}
		return list
	})
	b.declared.Add(key, d)
	return d, nil
}

// declare joins the histograms that a family was given to those that its menu has anyway.
func (b *Book) declare(family string, text []byte, given time.Time, plots []histogram.Spec) *declaration {
	d := &declaration{family: family, given: given, specs: map[histogram.ID]*histogram.Spec{}}
	if len(text) > 0 {
		if watch, err := menu.ParseWatch(text); err != nil {
			b.config.Log.Warn("this program cannot read a menu's histograms", "family", family, "error", err)
		} else {
			d.Watch, d.Specs = text, watch.Specs
		}
	}
	for _, plot := range plots { // the menu's own of that name takes its place
		if !slices.ContainsFunc(d.Specs, func(s histogram.Spec) bool { return s.Name == plot.Name }) {
			d.Specs = append(d.Specs, plot)
		}
	}
	for i := range d.Specs {
		d.specs[d.Specs[i].ID()] = &d.Specs[i]
		if reference := d.Specs[i].Reference; reference != 0 && !slices.Contains(d.references, reference) {
			d.references = append(d.references, reference)
		}
	}
	sum := sha256.Sum256(encode(d.DeclaredHistograms))
	d.Edition = hex.EncodeToString(sum[:8])
	return d
}

// formerDeclaration returns the last one of a menu that had a form, or nil if neither this leader nor the ledger has one.
// The farm fills a form until it hears of the edit, and reports later still.
func (b *Book) formerDeclaration(version string, present *declaration, id histogram.ID) *declaration {
	edits := b.edits.Load()
	for back := range min(edits+1, mostDeclared) {
		if d, known := b.declared.Get(declaredKey{version, edits - back}); known && d.(*declaration).specs[id] != nil {
			return d.(*declaration)
		}
	}
	for _, d := range present.earlier() {
		if d.specs[id] != nil {
			return d
		}
	}
	return nil
}

// outsideLedger returns the histograms that a menu has until the ledger has a record of its family. They are those that
// site version 3 stored, or else those of the menu's own text. The caller holds declaring.
func (b *Book) outsideLedger(m *menu.Menu) (familyRecord, error) {
	if record, found := b.families[m.Family()]; found {
		return record, nil
	}
	record, found, err := read[familyRecord](b.config, familyKey(m))
	if err == nil && !found {
		record.Watch, err = m.WatchText()
	}
	return record, err
}

// WatchOutsideLedger returns the text of the histograms that a stored menu has until the ledger has a record of its family.
func (b *Book) WatchOutsideLedger(stored *menu.Menu) ([]byte, error) {
	b.declaring.Lock()
	defer b.declaring.Unlock()
	record, err := b.outsideLedger(stored)
	return record.Watch, err
}

// DeclareOutsideLedger gives histograms to a stored menu's family, on a site at version 3. It reports whether the menu had
// others until now.
func (b *Book) DeclareOutsideLedger(stored *menu.Menu, watch []byte, now time.Time) (_ Saved, changed bool, _ error) {
	b.declaring.Lock()
	defer b.declaring.Unlock()
	before, err := b.outsideLedger(stored)
	if changed = !slices.Equal(before.Watch, watch); err != nil || !changed && len(watch) == 0 && before.Given.IsZero() {
		return nil, false, err
	}
	record, saved := familyRecord{watch, now.UTC()}, Saved{newSave()}
	b.families[stored.Family()] = record
	b.ForgetDeclared()
	b.change(Changes{Puts: map[string][]byte{familyKey(stored): encode(record)}, saves: saved})
	return saved, changed, nil
}

// ForgetDeclared must be called when a family's histograms change, and before Config.Family can return again. It never waits.
func (b *Book) ForgetDeclared() { b.edits.Add(1) }
