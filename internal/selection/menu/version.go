package menu

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// facts is the menu's meaning, free of its layout. Versions are recorded with
// decisions forever, so the wording here is a stored format and cannot change.
func (m *Menu) facts() map[string]string {
	facts := map[string]string{}
	for _, spec := range m.Algorithms {
		facts["algorithm "+spec.Name] = "version " + strconv.Itoa(spec.Version)
	}
	for name, value := range m.Calibration {
		facts["calibration "+name] = formatNumber(value)
	}
	for _, s := range m.Streams {
		facts["stream "+s.Name] = s.Priority()
	}
	for _, l := range m.Lines {
		facts["line "+l.Name+" stream"] = m.Streams[l.Stream].Name
		if l.Sample > 1 {
			facts["line "+l.Name+" sample"] = fmt.Sprint("1 in ", l.Sample)
		}
		if l.Switchable {
			facts["line "+l.Name+" switchable"] = "true"
		}
		if l.Off {
			facts["line "+l.Name+" enabled"] = "false"
		}
		for stage, requirements := range [][]Requirement{l.Stage1, l.Stage2} {
			for i, r := range requirements {
				facts[fmt.Sprintf("line %s stage%d[%d]", l.Name, stage+1, i+1)] = r.String()
			}
		}
	}
	if len(m.Lines) > 0 && m.Rules > 1 {
		facts["rules for failures"] = strconv.Itoa(m.Rules)
	}
	if len(m.Lines) > 0 {
		facts["order of lines"] = strings.Join(m.LineNames(m.AllLines()), ", ") // it numbers the bits
	}
	return facts
}

// Priority describes the stream's priority and prescales.
func (s Stream) Priority() string {
	if s.Protected {
		return "protected"
	}
	return fmt.Sprint("low, prescales ", s.Prescales)
}

// String is the same for requirements that differ only in how their cuts are
// ordered or spelt.
func (r Requirement) String() string {
	text := fmt.Sprintf("%d of %s", r.Count, r.Algorithm)
	if len(r.Cuts) == 0 {
		return text
	}
	var cuts []string
	for _, cut := range r.Cuts {
		cuts = append(cuts, cut.String())
	}
	slices.Sort(cuts)
	return text + " with " + strings.Join(slices.Compact(cuts), ", ")
}

func (m *Menu) hash() string {
	text := []byte("kestrel menu 1\n")
	facts := m.facts()
	for _, key := range slices.Sorted(maps.Keys(facts)) {
		text = fmt.Appendf(text, "%q %q\n", key, facts[key])
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// Change is one difference between two menus. Old is empty for something
// added, and New for something removed.
type Change struct {
	What string `json:"what"`
	Old  string `json:"old,omitempty"`
	New  string `json:"new,omitempty"`
}

// Diff lists the differences in meaning. It is empty if the versions are equal.
func Diff(from, to *Menu) []Change {
	var changes []Change
	before, after := from.facts(), to.facts()
	for what, old := range before {
		if after[what] != old {
			changes = append(changes, Change{what, old, after[what]})
		}
	}
	for what, added := range after {
		if _, ok := before[what]; !ok {
			changes = append(changes, Change{What: what, New: added})
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.What, b.What) })
	return changes
}
