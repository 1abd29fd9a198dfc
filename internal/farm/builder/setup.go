package builder

import (
	"context"
	"encoding/json"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
)

// setup is a wire.Setup, made ready for use.
type setup struct {
	wire.Setup
	menus    map[string]*menu.Menu
	readouts []site.Node // with the run's boards
	plan     plan.Plan
}

// prepare reads a setup. It gives nil if this node cannot run one of its menus: the
// builder then offers no credit, but stays connected for the next.
func (b *Builder) prepare(_ context.Context, body []byte, old *setup) (*setup, error) {
	s := &setup{menus: map[string]*menu.Menu{}, readouts: b.readouts}
	if err := json.Unmarshal(body, &s.plan); err != nil {
		return nil, err
	}
	s.Setup = wire.Setup{Session: uint64(s.plan.Stamp.Term), Run: s.plan.Run.Number, Menus: s.plan.Menus, Stores: s.plan.Stores}
	for _, a := range s.plan.Absent {
		s.Skipped = append(s.Skipped, a.Readout)
	}
	if len(s.Stores) > 0 {
		b.stores.SetStores(s.Stores)
	}
	for version, text := range s.Menus {
		if old != nil && old.menus[version] != nil {
			s.menus[version] = old.menus[version]
			continue
		}
		m, err := menu.ParseStored(version, text)
		if err != nil {
			b.Log.Error("refusing work: this program cannot run the menu", "menu", version, "error", err)
			return nil, nil
		}
		s.menus[version] = m
	}
	return s, nil
}

// stamp gives an assignment the plan's setting.
func (s *setup) stamp(a *wire.Assign) {
	setting := s.plan.SettingOf(a.Block)
	a.Setting, a.Skip = parcel.Setting{Menu: setting.Menu, Level: setting.Level}, s.Skipped
}
