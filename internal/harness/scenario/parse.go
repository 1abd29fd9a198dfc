package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site/yamlfile"
)

// Load reads a scenario file. Relative paths under `signal` are taken from
// the file's folder, and made absolute for the nodes.
func Load(path string) (Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Scenario{}, err
	}
	s, err := Parse(path, text)
	if err != nil {
		return Scenario{}, err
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
	s, err := parse(text)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", name, err)
	}
	return s, nil
}

func parse(text []byte) (Scenario, error) {
	s, found := Default(), false
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return s, nil
		} else if err != nil {
			return s, fmt.Errorf("%w%s", yamlfile.SyntaxError(err), pasteHint(text))
		}
		if len(document.Content) == 0 || isNull(document.Content[0]) {
			continue
		}
		if found {
			return s, fmt.Errorf("line %d: a second document begins; a file holds one scenario", document.Line)
		}
		if err := s.UnmarshalYAML(document.Content[0]); err != nil {
			return s, err
		}
		found = true
	}
}

// pasteHint points out what copying from a web page leaves in a file, which YAML's
// own messages do not make plain.
func pasteHint(text []byte) string {
	for i, line := range bytes.Split(text, []byte("\n")) {
		switch line, _, _ = bytes.Cut(line, []byte("#")); {
		case bytes.HasPrefix(line, []byte("```")):
			return fmt.Sprintf("; remove the Markdown fence on line %d", i+1)
		case bytes.ContainsRune(line, '\u00a0'):
			return fmt.Sprintf("; line %d has a no-break space, which YAML does not take for a space", i+1)
		}
	}
	return ""
}

// UnmarshalYAML fills in defaults and checks limits, so that a scenario inside
// another file is read exactly as one on its own.
func (s *Scenario) UnmarshalYAML(node *yaml.Node) error {
	*s = Default()
	lines := lines{}
	if err := lines.decode(node, "", s); err != nil {
		return err
	}
	return s.check(lines)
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
