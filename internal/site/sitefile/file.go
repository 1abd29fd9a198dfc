// Package sitefile reads and writes site files. Nodes get the site.Site alone, and know nothing of its scenario.
package sitefile

import (
	"bytes"
	_ "embed" // for Example
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/yamlfile"
	"valmont.example/kestrel/internal/util/durable"
)

// Example is a commented site file that runs on one machine.
//
//go:embed example.yaml
var Example []byte

// File is a site, and the scenario for its synthetic detector and its fills.
type File struct {
	*site.Site
	Scenario scenario.Scenario
	given    scenario.Scenario // with boards of its own: the scenario before it was made to agree with them
	stated   stated
	parts    parts.Definitions // that the file itself states
	cabling  []cable           // by readout; nil if the file states none
	racks    int               // that stores take in turn, if any do
}

// document is the YAML form of a site.
type document struct {
	Dir         string `yaml:"dir"`
	Credentials string `yaml:"credentials"`
	Racks       int    `yaml:"racks,omitempty"`
	stated      `yaml:",inline"`
	Parts       parts.Definitions `yaml:"parts,omitempty"`
	Readout     []group           `yaml:"readout"`
	Farm        []group           `yaml:"farm"`
	Store       []group           `yaml:"store"`
	Control     []group           `yaml:"control"`
	Mover       []group           `yaml:"mover,omitempty"`
	Scenario    yaml.Node         `yaml:"scenario,omitempty"`

	UnconfinedReleases bool `yaml:"unconfined_releases,omitempty"`
}

// group is one entry of a role's list: like nodes on one or more hosts.
type group struct {
	Hosts      string `yaml:"hosts"`
	Nodes      *int   `yaml:"nodes,omitempty"`
	Port       int    `yaml:"port,omitempty"`
	Rack       *int   `yaml:"rack,omitempty"`
	Workers    int    `yaml:"workers,omitempty"`
	Dispatcher bool   `yaml:"dispatcher,omitempty"`
	// These are for stores.
	Disks       *folders        `yaml:"disks,omitempty,flow"`
	BufferBytes *yamlfile.Bytes `yaml:"buffer_bytes,omitempty"`
	// These are for readouts.
	Boards        int     `yaml:"boards,omitempty"`
	FragmentBytes float64 `yaml:"fragment_bytes,omitempty"`
}

// SetShort takes a bare host pattern.
func (g *group) SetShort(text string) error {
	g.Hosts = text
	return nil
}

func (f *document) groups() map[site.Role]*[]group {
	return map[site.Role]*[]group{site.Readout: &f.Readout, site.Farm: &f.Farm, site.Store: &f.Store, site.Control: &f.Control, site.Mover: &f.Mover}
}

// Load reads a site file. Paths in it are relative to the file's folder.
func Load(path string) (*File, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Load for text that has been read from path.
func Parse(path string, text []byte) (*File, error) {
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	f := document{Dir: ".", Credentials: "credentials", Racks: 3}
	root, err := yamlfile.Document(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	lines := yamlfile.Lines{}
	if err := lines.Decode(root.Content[0], "", &f); err != nil {
		return nil, fmt.Errorf("%s: %w%s", path, err, yamlfile.PasteHint(text))
	}
	if p := f.BoardProgram; p != nil && len(*p) > 0 && strings.ContainsRune((*p)[0], filepath.Separator) {
		(*p)[0] = resolve(base, (*p)[0])
	}
	if t := f.Transfer; t != nil && len(t.OnFile) > 0 && strings.ContainsRune(t.OnFile[0], filepath.Separator) {
		t.OnFile[0] = resolve(base, t.OnFile[0])
	}
	s := &File{stated: f.stated, parts: f.Parts, Site: &site.Site{Path: filepath.Join(base, filepath.Base(path)), Dir: resolve(base, f.Dir), Credentials: resolve(base, f.Credentials)}}
	c := &yamlfile.Checker{Lines: lines}
	if f.Parts.Check(c, "parts", maxBoards); c.Err != nil { // before the scenario fails for want of one
		return nil, fmt.Errorf("%s: %w", path, c.Err)
	}
	if s.Scenario, err = readScenario(path, base, &f.Scenario, f.Parts.Names()); err != nil {
		return nil, err
	}
	given := s.Scenario
	if err := s.layOut(&f, lines); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !s.Synthetic() {
		s.given = given
	}
	s.UnconfinedReleases = f.UnconfinedReleases
	s.Transfer.Rehearsal = f.Transfer == nil && bytes.Contains(text, []byte(rehearsalHeading))
	s.ScenarioText, s.GivesScenario = s.Scenario.Text(), !f.Scenario.IsZero()
	return s, nil
}

func resolve(base, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(base, path)
}

func readScenario(path, base string, n *yaml.Node, names parts.Names) (scenario.Scenario, error) {
	switch n.Kind {
	case 0:
		return scenario.Default(), nil
	case yaml.ScalarNode:
		sc, err := scenario.LoadFor(resolve(base, n.Value), names)
		if err != nil {
			err = fmt.Errorf("%s: line %d: %w", path, n.Line, err)
		}
		return sc, err
	}
	sc, err := scenario.Decode(n, names)
	if err != nil {
		return sc, fmt.Errorf("%s: %w", path, err)
	}
	for i, signal := range sc.Signal {
		sc.Signal[i] = resolve(base, signal)
	}
	return sc, nil
}

// Save writes the site, scenario included, so that Load gives it back.
func (s *File) Save(path string) error {
	text, err := s.Text(path)
	if err != nil {
		return err
	}
	if old, _ := os.ReadFile(path); bytes.Equal(old, text) { // so that a machine with a full disk still starts
		return nil
	}
	if err := durable.MakeDir(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// Text is what Save writes to a path. Folders beside the file are named relatively, so a local cluster can be moved whole.
func (s *File) Text(path string) ([]byte, error) {
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	f := document{stated: s.stated, Parts: s.parts, Racks: s.racks, Dir: relative(base, s.Dir), Credentials: relative(base, s.Credentials)}
	f.UnconfinedReleases = s.UnconfinedReleases
	if s.Synthetic() {
		err = f.Scenario.Encode(s.Scenario)
	} else if f.stated = s.stateAll(); s.GivesScenario { // the first releases cabled by it
		err = f.Scenario.Encode(s.given)
	}
	if err != nil {
		return nil, err
	}
	groups := f.groups()
	for _, n := range s.Nodes {
		disk := s.Disks[n.DataAddr()]
		if !s.LeadsProcess(n) {
			listed := f.Store[len(f.Store)-1].Disks
			*listed = append(*listed, disk.Folder)
			continue
		}
		g := group{Hosts: n.Host, Port: n.Port, Rack: &n.Rack, Workers: n.Workers, Dispatcher: n.Dispatcher}
		if disk.Folder != "" {
			g.Disks = &folders{disk.Folder}
		}
		if disk.BufferBytes != 0 {
			g.BufferBytes = new(yamlfile.Bytes(disk.BufferBytes))
		}
		if n.RackByTurn {
			g.Rack = nil
		}
		if n.Role == site.Readout && n.Index < len(s.cabling) {
			g.Boards, g.FragmentBytes = s.cabling[n.Index].boards, s.cabling[n.Index].fragmentBytes
		}
		*groups[n.Role] = append(*groups[n.Role], g)
	}
	text, err := yaml.Marshal(&f)
	if s.Transfer.Rehearsal {
		text = append([]byte(rehearsalHeading), text...)
	}
	return text, err
}

func relative(base, path string) string {
	if rel, err := filepath.Rel(base, path); err == nil && filepath.IsLocal(rel) {
		return rel
	}
	return path
}
