package menu

// This file reads a menu's histograms. They are no part of its version, so they can change while the version stays, and
// those in a stored text may be outdated. A node therefore never takes them from the text by which it judges. It gets
// them from control, as a [Watch].

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/trigger"
)

const histogramsKey = "histograms"

// watchKeys are the parts of a menu's text that a [Watch] has.
var watchKeys = []string{releaseKeys[0], releaseKeys[1], descriptionsKey, "algorithms", "calibration", "stage2_calibration", histogramsKey}

// Watch is a menu's histograms, with all that is needed to compute their tables and nothing that decides an event.
type Watch struct {
	// Menu has no lines. Its algorithms are those of the histograms, and its version names only this watch.
	Menu  *Menu
	Specs []histogram.Spec
	// stages says, for each of Specs, with which stage's release and constants its table is computed.
	stages []int
}

// WatchText returns the text of the menu's [Watch], or nil if the menu's text declares no histogram.
func (m *Menu) WatchText() ([]byte, error) {
	if !m.HasHistograms {
		return nil, nil
	}
	document, err := loadDocument(m.Text, true)
	if err != nil {
		return nil, err
	}
	root := &yaml.Node{Kind: yaml.MappingNode}
	for _, key := range watchKeys {
		if value := resolve(valueOf(document.Content[0], key)); value != nil && (value.Kind == yaml.ScalarNode || len(value.Content) > 0) {
			root.Content = append(root.Content, scalar(key), value)
		}
	}
	if valueOf(root, histogramsKey) == nil {
		return nil, nil
	}
	return dump(standingAlone(root))
}

// ParseWatch reads what [Menu.WatchText] has returned.
func ParseWatch(text []byte) (*Watch, error) {
	document, err := loadDocument(text, true)
	if err != nil {
		return nil, err
	}
	sum, root, fields := sha256.Sum256(text), document.Content[0], map[string]*yaml.Node{}
	m := &Menu{Name: histogramsKey, Version: hex.EncodeToString(sum[:8]), Rules: 2, used: [2]map[string]usedAlgorithm{{}, {}}}
	p := &parser{stored: true, menu: m}
	for _, e := range p.entries(root, "the histograms") {
		fields[e.key.Value] = e.value
	}
	if p.readReleases(root, fields); p.err != nil {
		return nil, p.err
	}
	p.readPins(fields["algorithms"])
	w := p.readHistograms(fields[histogramsKey], nil)
	if p.calibrate(root, fields["calibration"], fields["stage2_calibration"]); p.err != nil {
		return nil, p.err
	}
	if len(m.used[1]) == 0 { // stage two's release need not be started
		m.Release[1] = m.Release[0]
	}
	return w, nil
}

// CheckLinesOf refuses a watch's text, which may be empty, if a histogram names a line that the menu lacks.
func (m *Menu) CheckLinesOf(watchText []byte) error {
	if len(watchText) == 0 {
		return nil
	}
	watch, err := ParseWatch(watchText)
	if err != nil {
		return err
	}
	for _, s := range watch.Specs {
		if s.Line != "" && !slices.ContainsFunc(m.Lines, func(l Line) bool { return l.Name == s.Line }) {
			return fmt.Errorf("the histogram %s needs the trigger line %q, which menu %s lacks", s.Name, s.Line, m.Version)
		}
	}
	return nil
}

// TextWithHistograms returns a stored menu's text with the histograms of a watch's text, which may be nil, in place of its own.
func TextWithHistograms(text, watchText []byte) ([]byte, error) {
	document, err := loadDocument(text, true)
	if err != nil {
		return nil, err
	}
	own, err := (&Menu{Text: text, HasHistograms: true}).WatchText()
	if err != nil || slices.Equal(own, watchText) {
		return text, err
	}
	watch := &yaml.Node{}
	if watchText != nil {
		declared, err := loadDocument(watchText, true)
		if err != nil {
			return nil, err
		}
		watch = declared.Content[0]
	}
	root := document.Content[0]
	shown := withSections(root, watch, histogramsKey)
	// The constants and versions that only histograms use are edited with them. Those of another menu's watch would change decisions.
	if whole := withSections(root, watch, watchKeys...); valueOf(shown, histogramsKey) != nil && decideAlike(root, whole) {
		shown = whole
	}
	changed, err := dump(shown)
	heading, _ := conditions.SplitHeading(text)
	return slices.Concat(heading, changed), err
}

// withSections returns a copy of a menu's root in which some keys have a watch's values, or are left out if it has none.
func withSections(root, watch *yaml.Node, keys ...string) *yaml.Node {
	changed := *root
	changed.Content = slices.Clone(root.Content)
	for _, key := range keys {
		value := resolve(valueOf(watch, key))
		if at := slices.Index(changed.Content, valueOf(&changed, key)); value == nil {
			remove(&changed, key)
		} else if at > 0 {
			changed.Content[at] = value
		} else {
			*addSection(&changed, key) = *value
		}
	}
	return standingAlone(&changed) // a section that has gone may have had anchors
}

func decideAlike(a, b *yaml.Node) bool {
	first, firstErr := (&parser{stored: true}).reparse(a)
	second, secondErr := (&parser{stored: true}).reparse(b)
	return firstErr == nil && secondErr == nil && first.Version == second.Version
}

// Family is the version that the menu would have with all its lines on. The menus of a family share their histograms.
func (m *Menu) Family() string {
	on := *m
	on.Lines = slices.Clone(m.Lines)
	for i := range on.Lines {
		on.Lines[i].Off = false
	}
	return on.hash()
}

// Plots returns a histogram for each of the menu's algorithms that has a [trigger.Plot].
func (m *Menu) Plots() (specs []histogram.Spec) {
	var edges []float64
	for edge, width := 0.0, 1.0; edge <= 1<<31; edge += width {
		if edges = append(edges, edge); edge == 32*width {
			width *= 2
		}
	}
	for _, a := range m.Algorithms {
		if a.Plot.Name != "" {
			axis := histogram.UnevenAxis(a.Plot.Column, edges)
			axis.Scale = a.Plot.Scale
			specs = append(specs, histogram.Spec{Name: a.Plot.Name, Of: a.Name, Axes: []histogram.Axis{axis}, Stage: 2, Sample: 1, Saved: true})
		}
	}
	return specs
}

// checkHistograms reads a new menu's histograms with a copy of the parser. So they add no algorithm to the menu, and have
// no say in the choice of its release. The catalogs are shared, so that the stored text describes their algorithms too.
func (p *parser) checkHistograms(root *yaml.Node, fields map[string]*yaml.Node) error {
	apart := *p
	apart.menu = &Menu{Release: p.menu.Release, used: [2]map[string]usedAlgorithm{{}, {}}}
	apart.readHistograms(fields[histogramsKey], p.lines)
	apart.calibrate(root, fields["calibration"], fields["stage2_calibration"])
	p.respelled = apart.respelled
	return apart.err
}

// readHistograms makes the parser's menu use the histograms' algorithms. It checks the names of lines, unless lines is nil.
func (p *parser) readHistograms(section *yaml.Node, lines map[string]*yaml.Node) *Watch {
	w, cells := &Watch{Menu: p.menu}, 0
	for i, e := range p.entries(section, histogramsKey) {
		name := p.name(e.key, "histogram")
		fields := p.fields(e.value, "histogram "+name, "of", "x", "bins", "edges", "y", "y_bins", "y_edges", "cuts", "line", "stage", "sample", "reference", "alarm")
		s := histogram.Spec{Name: name, Of: p.text(p.required(e.key, fields, "of"), "of"), Sample: uint64(p.count(fields["sample"], "sample"))}
		if fields["reference"] != nil {
			s.Reference = ids.Run(p.count(fields["reference"], "reference"))
		}
		if alarm := fields["alarm"]; alarm != nil {
			if s.Alarm = p.number(alarm, "alarm"); !(s.Alarm >= 3 && s.Alarm <= 100) {
				p.failf(alarm, "alarm is a number of standard deviations from 3 to 100, such as 5")
			}
		}
		if s.Line, s.Stage = p.histogramLine(fields, lines); p.err != nil {
			break
		}
		stage := p.stageOfTable(s.Of, s.Stage)
		algorithm := p.use(fields["of"], s.Of, stage, nil)
		s.Axes = []histogram.Axis{p.axis(e.key, fields, &algorithm, "x", "bins", "edges")}
		if cmp.Or(fields["y"], fields["y_bins"], fields["y_edges"]) != nil {
			s.Axes = append(s.Axes, p.axis(e.key, fields, &algorithm, "y", "y_bins", "y_edges"))
		}
		s.Cuts = p.histogramCuts(fields["cuts"], &algorithm)
		if cells += s.Cells(); i == histogram.MaxHistograms || cells > histogram.MaxCells {
			p.failf(e.key, "a menu may have %d histograms, with %d bins in all", histogram.MaxHistograms, histogram.MaxCells)
		}
		w.Specs, w.stages = append(w.Specs, s), append(w.stages, stage)
	}
	return w
}

func (p *parser) histogramLine(fields, lines map[string]*yaml.Node) (line string, stage int) {
	if fields["line"] == nil {
		if fields["stage"] != nil {
			p.failf(fields["stage"], "`stage` says how far events must pass a line, so it needs `line`")
		}
		return "", 1
	}
	if line = p.text(fields["line"], "line"); lines != nil && lines[line] == nil {
		p.failf(fields["line"], "the menu has no trigger line %q", line)
	}
	if fields["stage"] != nil && p.choice(fields["stage"], "stage", "1", "2") == "1" {
		return line, 1
	}
	return line, 2
}

// stageOfTable returns the stage that computes a table for a histogram. That is the one that fills the histogram, if it can.
func (p *parser) stageOfTable(algorithm string, filledIn int) int {
	inStageTwo := len(p.catalogs[1].versions(algorithm)) > 0
	if len(p.catalogs[0].versions(algorithm)) > 0 && (filledIn == 1 || !inStageTwo) {
		if spec, err := p.findIn(1, algorithm); err != nil || spec.Stage == 1 || !inStageTwo {
			return 1
		}
	}
	return 2
}

// axis reads a column, and either `[count, low, high]` or a list of edges.
func (p *parser) axis(parent *yaml.Node, fields map[string]*yaml.Node, of *trigger.Spec, columnKey, binsKey, edgesKey string) (a histogram.Axis) {
	a.Column = p.text(p.required(parent, fields, columnKey), columnKey)
	if !slices.Contains(of.Columns, a.Column) {
		p.failf(cmp.Or(fields[columnKey], parent), "%s has no column %q; the columns are: %s", of.Name, a.Column, strings.Join(of.Columns, ", "))
	}
	switch {
	case fields[edgesKey] == nil:
		bins := p.list(p.required(parent, fields, binsKey), binsKey, histogram.MaxCells)
		if len(bins) == 3 {
			a.Bins, a.Low, a.High = p.count(bins[0], "the number of bins"), p.number(bins[1], binsKey), p.number(bins[2], binsKey)
		}
		if a.Low >= a.High || math.IsInf((a.High-a.Low)*float64(a.Bins), 0) {
			p.failf(cmp.Or(fields[binsKey], parent), "%s is [count, low, high], with low below high, such as [80, 2.9, 3.3]", binsKey)
		} else if a.Bins <= histogram.MaxCells && !rising(a.Edges()) {
			p.failf(fields[binsKey], "%s are too narrow for their edges to be told apart", binsKey)
		}
	case fields[binsKey] != nil:
		p.failf(fields[edgesKey], "give `%s` or `%s`, and not both", binsKey, edgesKey)
	default:
		var edges []float64
		for _, n := range p.list(fields[edgesKey], edgesKey, histogram.MaxCells) {
			edges = append(edges, p.number(n, edgesKey))
		}
		if len(edges) >= 2 && rising(edges) {
			return histogram.UnevenAxis(a.Column, edges)
		}
		p.failf(fields[edgesKey], "%s is two or more numbers, each above the one before", edgesKey)
	}
	return a
}

func rising(edges []float64) bool {
	return slices.IsSorted(edges) && len(slices.Compact(slices.Clone(edges))) == len(edges)
}

// histogramCuts returns the cuts in one spelling and order, so that rewriting them does not make another histogram.
func (p *parser) histogramCuts(list *yaml.Node, of *trigger.Spec) (texts []string) {
	for _, n := range p.list(list, "cuts", maxCuts) {
		cuts, err := parseCut(p.text(n, "a cut"), of.Columns)
		if err != nil {
			p.failf(n, "%v", err)
		}
		for _, c := range cuts {
			texts = append(texts, c.String())
		}
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// checkedHistograms fails if the histograms of a new menu are faulty.
func checkedHistograms(m *Menu, err error) (*Menu, error) {
	if err != nil {
		return nil, err
	} else if m.histogramsErr != nil {
		return nil, m.histogramsErr
	}
	text, err := m.WatchText()
	if text != nil {
		_, err = ParseWatch(text)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the histograms of menu %s cannot be read apart from it", m.Name), err)
	}
	return m, nil
}
