package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Load reads a scenario file. Relative paths under `signal` are taken from
// the file's folder, and made absolute for the nodes.
func Load(path string) (Scenario, error) { return LoadFor(path, nil) }

// LoadFor is Load for a site, whose parts the scenario may name.
func LoadFor(path string, ofSite parts.Names) (Scenario, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return Scenario{}, err
	}
	s, err := parse(text, ofSite)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", path, err)
	}
	for i, file := range s.Signal {
		if !filepath.IsAbs(file) {
			file = filepath.Join(filepath.Dir(path), file)
		}
		if s.Signal[i], err = filepath.Abs(file); err != nil {
			return Scenario{}, err
		}
	}
	return s, nil
}

// Parse reads a scenario's text. What it leaves out keeps its default, also
// inside a map that is partly given. Errors begin with name and give the line.
func Parse(name string, text []byte) (Scenario, error) {
	s, err := parse(text, nil)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", name, err)
	}
	return s, nil
}

func parse(text []byte, ofSite parts.Names) (s Scenario, err error) {
	document, err := yamlfile.Document(text)
	if errors.Is(err, yamlfile.ErrEmpty) {
		return s, fmt.Errorf("%w; a scenario of all defaults is written {}", err)
	} else if err != nil {
		return s, err
	}
	if s, err = Decode(document.Content[0], ofSite); err != nil {
		return s, fmt.Errorf("%w%s", err, yamlfile.PasteHint(text))
	}
	return s, nil
}

// SetShort takes `none`.
func (m *Mix) SetShort(text string) error {
	if m.None = strings.EqualFold(text, "none"); !m.None {
		return fmt.Errorf("%q is neither none nor shares such as {saved: 0.001}", text)
	}
	return nil
}

// Decode fills in defaults and checks limits, so that a scenario inside a site file is read exactly as one on its own.
func Decode(node *yaml.Node, ofSite parts.Names) (Scenario, error) {
	w, lines := written{Scenario: Default()}, yamlfile.Lines{}
	if err := lines.Decode(node, "", &w); err != nil {
		return w.Scenario, err
	}
	return w.resolve(lines, ofSite)
}

// UnmarshalYAML is Decode with no site.
func (s *Scenario) UnmarshalYAML(node *yaml.Node) (err error) {
	*s, err = Decode(node, nil)
	return err
}

// MarshalYAML writes `none`, or the shares.
func (m Mix) MarshalYAML() (any, error) {
	if m.None {
		return "none", nil
	}
	type shares Mix
	return shares(m), nil
}

// Marshal returns the scenario as a file that Parse reads back unchanged.
func (s Scenario) Marshal() ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(s); err != nil {
		return nil, err
	}
	for _, value := range root.Content {
		if value.Kind == yaml.SequenceNode {
			for _, item := range value.Content {
				item.Style |= yaml.FlowStyle
			}
		}
	}
	return yaml.Dump(&root, yaml.WithIndent(2), yaml.WithLineWidth(-1))
}

// Text is the scenario as it is recorded with a run. That leaves out the transfer policy, which has no bearing on the
// events. A scenario is plain data, so marshalling cannot fail.
func (s Scenario) Text() string {
	s.Transfer = nil
	text, err := s.Marshal()
	if err != nil {
		panic(err)
	}
	return string(text)
}
