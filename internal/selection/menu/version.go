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

	"valmont.example/kestrel/internal/format/parcel"
)

// enabledFact ends the name of the fact that a line is off.
const enabledFact = " enabled"

// facts is the menu's meaning, free of its layout. Versions are recorded with
// decisions forever, so the wording here is a stored format and cannot change.
func (m *Menu) facts() map[string]string {
	facts := m.stageOneFacts()
	for i := range m.Algorithms {
		m.addAlgorithm(facts, i)
	}
	if m.split() {
		facts[releaseKeys[1]] = cmp.Or(string(m.Release[1]), BuiltIn)
		for name, used := range m.used[1] {
			facts["stage2 algorithm "+name] = "version " + strconv.Itoa(used.version)
		}
	}
	m.addWaits(facts)
	m.addKeeps(facts)
	for name, value := range m.StageTwoCalibration {
		facts["stage2_calibration "+name] = value.String()
	}
	for _, l := range m.Lines {
		if l.Switchable {
			facts["line "+l.Name+" switchable"] = "true"
		}
		addRequirements(facts, l.Name, 2, l.Stage2)
	}
	return facts
}

func (m *Menu) addAlgorithm(facts map[string]string, i int) {
	spec := &m.Algorithms[i]
	facts["algorithm "+spec.Name] = "version " + strconv.Itoa(spec.Version)
	for name := range spec.Calibration {
		facts["calibration "+name] = m.Calibration[name].String()
	}
}

func addRequirements(facts map[string]string, line string, stage int, requirements []Requirement) {
	for i, r := range requirements {
		facts[fmt.Sprintf("line %s stage%d[%d]", line, stage, i+1)] = r.String()
	}
}

// stageOneFacts returns the facts on which stage one's outcome depends.
func (m *Menu) stageOneFacts() map[string]string {
	facts := map[string]string{}
	if m.Release[0] != "" {
		facts[releaseKeys[0]] = string(m.Release[0])
	}
	var algorithms []string
	for _, s := range m.Streams {
		facts["stream "+s.Name] = s.Priority()
	}
	for _, l := range m.Lines {
		facts["line "+l.Name+" stream"] = strings.Join(m.StreamNames(parcel.SetOf(l.Streams...)), ", ")
		if l.Sample > 1 {
			facts["line "+l.Name+" sample"] = fmt.Sprint("1 in ", l.Sample)
		}
		if l.Off {
			facts["line "+l.Name+enabledFact] = "false"
		}
		addRequirements(facts, l.Name, 1, l.Stage1)
		for _, r := range l.Stage1 {
			algorithms = append(algorithms, r.Algorithms()...)
		}
	}
	for _, i := range m.withNeeds(algorithms...) {
		m.addAlgorithm(facts, i)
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
	if r.Formula != nil {
		return r.Formula.String()
	}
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
	sum, text := sha256.New(), []byte("kestrel menu 1\n")
	sum.Write(text)
	facts := m.facts()
	for _, name := range m.gainedConstants {
		delete(facts, "calibration "+name)
	}
	for _, key := range slices.Sorted(maps.Keys(facts)) {
		text = append(appendQuoted(append(appendQuoted(text[:0], key), ' '), facts[key]), '\n')
		sum.Write(text)
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// appendQuoted is strconv.AppendQuote, and much faster on text that needs no escape.
func appendQuoted(dst []byte, text string) []byte {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' {
			return strconv.AppendQuote(dst, text)
		}
	}
	return append(append(append(dst, '"'), text...), '"')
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
	return diff(from.withPayloadFacts(from.facts()), to.withPayloadFacts(to.facts()))
}

// DiffStageOne lists the differences that keep one menu from deciding events that the other has parked.
func DiffStageOne(from, to *Menu) []Change { return diff(from.stageOneFacts(), to.stageOneFacts()) }

func (c Change) String() string {
	return fmt.Sprintf("%s changes from %s to %s", c.What, cmp.Or(c.Old, "nothing"), cmp.Or(c.New, "nothing"))
}

func diff(before, after map[string]string) (changes []Change) {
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
