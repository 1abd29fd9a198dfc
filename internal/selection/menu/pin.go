package menu

import (
	"errors"
	"maps"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"
)

// pinned returns m with its defaults written into its document. If m has no text, it gets the document's.
// Any fingerprints are taken out: they came with a copy of a stored menu, whose constants or algorithms may have been edited.
func pinned(m *Menu, document *yaml.Node) (*Menu, error) {
	versions, constants := map[string]string{}, map[string]string{}
	for _, spec := range m.Algorithms {
		versions[spec.Name] = strconv.Itoa(spec.Version)
	}
	for name, value := range m.Calibration {
		constants[name] = formatNumber(value.Value)
	}
	root := document.Content[0]
	remove(root, "fingerprints")
	if m.pinKeptColumns(root)+complete(root, "calibration", constants)+complete(root, "algorithms", versions) == 0 && m.Text != nil && m.Fingerprints == nil &&
		len(m.Releases()) == 0 && !m.rewritten {
		return m, nil
	}
	if err := m.pinReleases(root); err != nil {
		return nil, err
	}
	stored, err := (&parser{stored: true}).reparse(document)
	if errors.Is(err, errTooLong) {
		return nil, err
	} else if err != nil || stored.Version != m.Version {
		return nil, errors.New("cannot add the algorithms' versions to this text; write `algorithms` and `calibration` as plain maps")
	}
	stored.histogramsErr = m.histogramsErr
	return stored, nil
}

// reparse makes a menu of a document that has been edited.
func (p *parser) reparse(document *yaml.Node) (*Menu, error) {
	text, err := dump(document)
	if err != nil {
		return nil, err
	}
	m, _, err := p.parse(text)
	return m, err
}

func dump(document *yaml.Node) ([]byte, error) {
	return yaml.Dump(document, yaml.WithIndent(2), yaml.WithCompactSeqIndent(false), yaml.WithLineWidth(-1))
}

// edited is the menu after a change to its text.
func (m *Menu) edited(edit func(root *yaml.Node)) (*Menu, error) {
	document, err := loadDocument(m.Text, true)
	if err != nil {
		return nil, err
	}
	edit(document.Content[0])
	changed, err := (&parser{stored: true}).reparse(document)
	if err == nil && len(m.gainedConstants) > 0 {
		changed.gainedConstants = m.gainedConstants
		changed.Version = changed.hash()
	}
	return changed, err
}

// remove takes a key out of a map.
func remove(mapping *yaml.Node, key string) {
	if at := slices.Index(mapping.Content, valueOf(mapping, key)); at > 0 {
		mapping.Content = slices.Delete(mapping.Content, at-1, at+1)
	}
}

// complete adds to the map under root's key the entries that it lacks, and
// returns their number.
func complete(root *yaml.Node, key string, entries map[string]string) (added int) {
	if len(entries) == 0 {
		return 0
	}
	section := valueOf(root, key)
	if section == nil {
		section = addSection(root, key)
	} else if resolve(section) == nil {
		*section = yaml.Node{Kind: yaml.MappingNode}
	}
	section = resolve(section)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if valueOf(section, name) == nil {
			section.Content = append(section.Content, scalar(name), scalar(entries[name]))
			added++
		}
	}
	return added
}

// addSection inserts an empty map before the root's last key. That key is usually `lines`, so a user can still add a
// line at the end of a copy of the menu.
func addSection(root *yaml.Node, key string) *yaml.Node {
	section := &yaml.Node{Kind: yaml.MappingNode}
	root.Content = slices.Insert(root.Content, max(0, len(root.Content)-2), scalar(key), section)
	return section
}

func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if len(pair) == 2 && pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}

func quoted(value string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: value}
}

func scalar(value string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: value} }
