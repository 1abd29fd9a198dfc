package menu

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Parse is ParseWith for a caller that has no releases.
func Parse(name string, text []byte) (*Menu, error) { return ParseWith(name, text, nil) }

// ParseWith is [Chooser.Parse] for a caller that has no site. A menu that names no release gets none.
func ParseWith(name string, text []byte, find Finder) (*Menu, error) {
	return Chooser{Find: find}.Parse(name, text)
}

// ParseStored parses the text that was stored under a version, and fails unless it means the same to this binary.
// The binary may lack algorithms that no line uses. Its algorithms may also have gained constants, which then have
// their defaults.
func ParseStored(version string, text []byte) (*Menu, error) {
	return parseWithPayloads(version, text, parseStored)
}

func parseStored(version string, text []byte) (*Menu, error) {
	p := &parser{stored: true}
	m, _, err := p.parse(text)
	if err != nil {
		return nil, fmt.Errorf("menu %s: %w", version, err)
	} else if m.Version == version {
		return m, nil
	}
	for ; m.Rules > 0; m.Rules-- {
		for _, m.gainedConstants = range [][]string{nil, p.unlistedConstants} {
			if m.hash() == version {
				m.Version = version
				return m, nil
			}
		}
	}
	hint := ""
	if len(p.unknownConstants) > 0 {
		hint = "; no algorithm here has its constants " + strings.Join(slices.Compact(slices.Sorted(slices.Values(p.unknownConstants))), ", ")
	}
	return nil, fmt.Errorf("menu %s: to this binary its text means version %s%s", version, m.Version, hint)
}

// Outline reads the streams, prescales and lines of a stored menu, even one
// whose algorithms this binary lacks. Its lines have no requirements, so it can
// name the bits of an outcome but must not judge.
func Outline(version string, text []byte) (*Menu, error) {
	return parseWithPayloads(version, text, outline)
}

func outline(version string, text []byte) (*Menu, error) {
	m, _, err := (&parser{outline: true, stored: true}).parse(text)
	if err != nil {
		return nil, fmt.Errorf("menu %s: %w", version, err)
	}
	m.Version = version
	return m, nil
}

type parser struct {
	reader
	outline  bool
	menu     *Menu
	pins     map[string]int // versions, by algorithm
	formulas *formula.Parser
	lines    map[string]*yaml.Node  // by name
	cuts     map[[2]string][]Cut    // by algorithm and text
	kept     map[*Keep][]*yaml.Node // the names of each stream's tables, until those are numbered
	stored   bool                   // the text was checked when it was stored, by the rules and algorithms of its day

	finder         Finder                      // if it is nil, releases are known only by the text's own descriptions
	parts          func() (parts.Names, error) // nil if there are none
	defaultRelease string
	catalogs       [2]*catalog // by stage
	openStages     int         // how many stages, from the first, the text names no release for
	metUnknown     bool        // the text names an algorithm or a constant that the catalogs lack

	unknownConstants  []string // that a stored text sets, and no algorithm has
	unlistedConstants []string // that an algorithm in use has, and the text does not set
}

var errTooLong = fmt.Errorf("a menu may be at most %d MiB long, all its files together", MaxTextBytes>>20)

func (p *parser) parse(text []byte) (*Menu, *yaml.Node, error) {
	if len(text) > MaxTextBytes {
		return nil, nil, errTooLong
	}
	document, err := loadDocument(text, p.stored)
	if err != nil {
		return nil, nil, err
	}
	m, err := p.read(document.Content[0], slices.Clone(withoutHeading(text)))
	if err == nil && p.stored && !p.outline {
		m.Doubts = slices.Concat(yamlfile.Dropped(document), p.formulas.Dropped, m.Doubts)
	}
	return m, document, err
}

// doubtf refuses a new menu. A stored menu has made decisions that must replay, so for it doubtf only records a doubt.
func (p *parser) doubtf(at *yaml.Node, format string, args ...any) {
	if p.stored {
		p.menu.Doubts = append(p.menu.Doubts, p.place(at)+": "+fmt.Sprintf(format, args...))
	} else {
		p.failf(at, format, args...)
	}
}

func (p *parser) read(root *yaml.Node, text []byte) (*Menu, error) {
	p.menu, p.lines, p.cuts = &Menu{Rules: 2, Text: text}, map[string]*yaml.Node{}, map[[2]string][]Cut{}
	p.kept = map[*Keep][]*yaml.Node{}
	p.menu.used = [2]map[string]usedAlgorithm{{}, {}}
	if p.document(root); p.err != nil {
		return nil, p.err
	}
	if p.menu.Respelled = p.respelled; !p.stored {
		p.menu.catalogs = p.catalogs
	}
	if !p.outline {
		p.menu.Version = p.menu.hash()
	}
	return p.menu, nil
}

func (p *parser) document(root *yaml.Node) {
	fields := p.fields(root, "the menu", "name", releaseKeys[0], releaseKeys[1], "algorithms", "calibration", "stage2_calibration", "conditions", "include", "streams", "define", "lines",
		histogramsKey, "fingerprints", descriptionsKey, keptColumnsKey)
	if fields["include"] != nil {
		p.failf(fields["include"], "only a menu that is read from a file can include others")
	}
	p.menu.Name = p.text(p.required(root, fields, "name"), "name")
	for p.openStages < len(releaseKeys) && fields[releaseKeys[p.openStages]] == nil {
		p.openStages++
	}
	if p.readReleases(root, fields); !p.outline {
		p.readPins(fields["algorithms"])
		p.readDefinitions(fields["define"])
	}
	p.readFingerprints(fields["fingerprints"])
	for i, e := range p.entries(fields["streams"], "streams") {
		if i == MaxStreams {
			p.failf(e.key, "a menu may have at most %d streams", MaxStreams)
		}
		p.menu.Streams = append(p.menu.Streams, p.stream(e))
	}
	slices.SortFunc(p.menu.Streams, func(a, b Stream) int { return cmp.Compare(a.Name, b.Name) })
	for _, n := range p.list(fields["lines"], "lines", MaxLines) {
		p.menu.Lines = append(p.menu.Lines, p.line(n))
	}
	p.numberKeptTables(fields[keptColumnsKey])
	if len(p.menu.Lines) == 0 && len(p.menu.Streams) > 0 {
		p.failf(fields["streams"], "there are streams but no lines, so every event would be rejected")
	}
	if !p.outline {
		p.calibrate(root, fields["calibration"], fields["stage2_calibration"])
		p.readConditions(fields["conditions"])
	}
	if p.menu.HasHistograms = fields[histogramsKey] != nil; p.menu.HasHistograms && !p.stored && p.err == nil {
		p.menu.histogramsErr = p.checkHistograms(root, fields)
	}
}

func (p *parser) stream(e entry) Stream {
	s := Stream{Name: p.name(e.key, "stream"), Prescales: []uint64{1}}
	if s.Name == "debug" || s.Name == "quarantine" {
		p.failf(e.key, "the stream name %q is reserved", s.Name)
	}
	fields := p.fields(e.value, "stream "+s.Name, "priority", "prescales", "keep", "whole_one_in")
	s.Keep = p.keep(s.Name, fields)
	priority := p.required(e.key, fields, "priority")
	switch text := p.text(priority, "priority"); text {
	case "protected":
		s.Protected = true
	case "low":
	default:
		p.failf(priority, "priority is `protected` or `low`, not %q", text)
	}
	for level, n := range p.list(fields["prescales"], "prescales", MaxLevels) {
		factor := uint64(p.count(n, "a prescale"))
		switch {
		case s.Protected && factor > 1:
			p.failf(n, "stream %s is protected, so it cannot be prescaled", s.Name)
		case level == 0 && factor > 1:
			p.failf(n, "the first prescale is for no overload, and must be 1; to thin a line at all times, give it `sample: %d`", factor)
		case level > 0 && factor < s.Prescales[level-1]:
			p.failf(n, "prescales must not fall from one level to the next")
		case level > 0:
			s.Prescales = append(s.Prescales, factor)
		}
		if p.err != nil {
			break
		}
	}
	last := s.Prescales[len(s.Prescales)-1]
	s.Prescales = s.Prescales[:slices.Index(s.Prescales, last)+1]
	return s
}

func (p *parser) line(n *yaml.Node) Line {
	fields := p.fields(n, "a trigger line", "name", "owner", "stream", "sample", "switchable", "enabled", "stage1", "stage2")
	l := Line{
		Name:    p.name(p.required(n, fields, "name"), "name"),
		Streams: p.streamIndexes(p.required(n, fields, "stream")),
		Sample:  uint64(p.count(fields["sample"], "sample")),

		Switchable: p.flag(fields["switchable"], "switchable", false),
		Off:        !p.flag(fields["enabled"], "enabled", true),
	}
	if fields["owner"] != nil {
		l.Owner = p.text(fields["owner"], "owner")
	}
	l.Blind = len(p.list(fields["stage1"], "stage1", maxRequirements))+len(p.list(fields["stage2"], "stage2", maxRequirements)) == 0
	if p.outline {
		return l
	}
	l.Stage1, l.Stage2 = p.requirements(fields["stage1"], 1), p.requirements(fields["stage2"], 2)
	if other := p.lines[l.Name]; other != nil {
		p.failf(n, "two trigger lines are named %q; the other is on %s", l.Name, p.place(other))
	}
	p.lines[l.Name] = n
	if len(l.Stage1) == 0 && fields["sample"] == nil {
		p.failf(n, "trigger line %s would park every event: give it `stage1` requirements or a `sample`", l.Name)
	}
	return l
}

func (p *parser) flag(n *yaml.Node, what string, unset bool) bool {
	if n == nil {
		return unset
	}
	text := p.plain(n, what)
	if text != "true" && text != "false" {
		p.failf(n, "%s is `true` or `false`, not %q", what, text)
	}
	return text == "true"
}

// streamIndexes reads one stream's name, or a list of them.
func (p *parser) streamIndexes(n *yaml.Node) (indexes []int) {
	names := []*yaml.Node{n}
	if list := resolve(n); list != nil && list.Kind == yaml.SequenceNode && len(list.Content) > 0 {
		names = p.list(n, "stream", MaxStreams)
	}
	for _, n := range names {
		name := p.text(n, "stream")
		at, found := slices.BinarySearchFunc(p.menu.Streams, name, func(s Stream, name string) int { return cmp.Compare(s.Name, name) })
		if !found && p.err == nil {
			declared := strings.Join(p.menu.StreamNames(p.menu.AllStreams()), ", ")
			p.failf(n, "stream %q is not declared under `streams`, which has: %s", name, cmp.Or(declared, "none"))
		}
		indexes = append(indexes, at)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
