package menu

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/parcel"
)

// Constant is a number for an algorithm, which may have other values for some boards.
type Constant struct {
	Value  float64
	Boards map[int]float64
}

// String formats the constant. The menu's version hashes this text, so it cannot change.
func (c Constant) String() string {
	parts := []string{formatNumber(c.Value)}
	for _, board := range slices.Sorted(maps.Keys(c.Boards)) {
		parts = append(parts, "board "+strconv.Itoa(board)+": "+formatNumber(c.Boards[board]))
	}
	return strings.Join(parts, ", ")
}

// calibrate gives a value to each constant of the algorithms in use. The menu may also set a constant that only unused
// algorithms read, which is left out of its version.
func (p *parser) calibrate(root, both, stageTwo *yaml.Node) {
	m, given, later := p.menu, p.constants(both, "calibration"), p.constants(stageTwo, "stage2_calibration")
	m.Calibration, m.StageTwoCalibration = map[string]Constant{}, map[string]Constant{}
	for _, spec := range m.Algorithms {
		for name, value := range spec.Calibration {
			c, ok := given[name]
			if !ok {
				c, p.unlistedConstants = Constant{Value: value}, append(p.unlistedConstants, name)
			}
			if other, ok := m.Calibration[name]; ok && other.Value != c.Value {
				p.failf(root, "algorithms disagree on the default of %s; set it under `calibration`", name)
			}
			m.Calibration[name] = c
			if own, ok := later[name]; ok && own.String() != c.String() {
				m.StageTwoCalibration[name] = own
			}
		}
	}
}

func (p *parser) constants(n *yaml.Node, section string) map[string]Constant {
	known, given := map[string]float64{}, map[string]Constant{}
	for _, spec := range slices.Concat(p.catalogs[0].specs, p.catalogs[1].specs) {
		maps.Copy(known, spec.Calibration)
	}
	for _, e := range p.entries(n, section) {
		name := e.key.Value
		if _, ok := known[name]; !ok && p.stored { // if it mattered, the version will not match
			p.unknownConstants = append(p.unknownConstants, name)
			continue
		} else if !ok {
			p.metUnknown = true
			p.failf(e.key, "no algorithm has a constant %q; there are: %s", name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		if value := resolve(e.value); value != nil && value.Kind == yaml.MappingNode {
			given[name] = p.table(value, name)
		} else {
			given[name] = Constant{Value: p.constant(e.value, name)}
		}
	}
	return given
}

// constant reads a value, which must lie in the range that each algorithm in use declares for the constant.
func (p *parser) constant(n *yaml.Node, name string) float64 {
	value := p.number(n, name)
	for _, spec := range p.menu.Algorithms {
		if r, limited := spec.Ranges[name]; limited && !r.Has(value) {
			p.doubtf(n, "%s is %v, and algorithm %s takes %v", name, value, spec.Name, r)
			break
		}
	}
	return value
}

// table reads `{default: 1, boards: {7: 1.02, ecal: 0.98}}`.
func (p *parser) table(n *yaml.Node, name string) Constant {
	for _, spec := range p.menu.Algorithms {
		if _, reads := spec.Calibration[name]; reads && !slices.Contains(spec.ByBoard, name) {
			p.failf(n, "algorithm %s takes one %s for all boards, not a table", spec.Name, name)
		}
	}
	fields := p.fields(n, name, "default", "boards")
	c := Constant{p.constant(p.required(n, fields, "default"), name), map[int]float64{}}
	for _, e := range p.byBoard(fields["boards"], "boards") {
		if value := p.constant(e.value, name); value != c.Value {
			c.Boards[e.board] = value
		}
	}
	return c
}

// Fits fails unless a detector with that many boards has every board that the menu names.
func (m *Menu) Fits(boards int) error {
	for _, s := range m.Streams {
		if s.Keep == nil {
			continue
		} else if beyond := s.Keep.Boards.Minus(parcel.SetBelow(boards)); !beyond.Empty() {
			return fmt.Errorf("stream %s of menu %s keeps boards %s, and the detector's last is %d", s.Name, m.Name, beyond.Ranges(), boards-1)
		}
	}
	last := -1
	for _, constants := range []map[string]Constant{m.Calibration, m.StageTwoCalibration} {
		for _, c := range constants {
			for board := range c.Boards {
				last = max(last, board)
			}
		}
	}
	if last >= boards {
		return fmt.Errorf("menu %s has a constant for board %d, and the detector's last is %d", m.Name, last, boards-1)
	}
	return nil
}

// recalibrated reports whether stage two's own constants or payloads affect an algorithm's rows.
func (m *Menu) recalibrated(algorithm string) bool {
	if len(m.StageTwoCalibration)+len(m.Payloads[1]) == 0 {
		return false
	}
	for _, i := range m.withNeeds(algorithm) {
		for name := range m.Algorithms[i].Conditions {
			if m.Payloads.HashIn(1, name) != m.Payloads.HashIn(2, name) {
				return true
			}
		}
		for name := range m.Algorithms[i].Calibration {
			if _, ok := m.StageTwoCalibration[name]; ok {
				return true
			}
		}
	}
	return false
}

// constantIn is a constant as a stage, 1 or 2, has it.
func (m *Menu) constantIn(stage int, name string) Constant {
	if c, own := m.StageTwoCalibration[name]; own && stage == 2 {
		return c
	}
	return m.Calibration[name]
}
