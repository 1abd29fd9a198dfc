package menu

import (
	"fmt"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site/yamlfile"
)

const maxFiles = 1024

// ReadFile is [Chooser.Parse] for a file. The menu's text is one self-contained document. If the file includes other files,
// they are checked while they are put together, so that errors can name the file and the line.
func (c Chooser) ReadFile(path string) (*Menu, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if document, err := loadDocument(text, false); err != nil || valueOf(document.Content[0], "include") == nil {
		return c.Parse(path, text)
	}
	return checkedHistograms(c.choose(func(p *parser) (*Menu, error) { return assemble(p, path, text) }))
}

func assemble(p *parser, path string, text []byte) (*Menu, error) {
	document, err := loadDocument(text, false)
	if err != nil {
		return nil, err
	}
	root := document.Content[0]
	a := assembly{parser: p, root: root, bytes: len(text)}
	a.files = map[*yaml.Node]string{}
	a.note(root, path, "")
	for _, n := range a.list(valueOf(root, "include"), "include", maxFiles) {
		name := a.text(n, "a file to include")
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		a.include(n, name)
	}
	remove(root, "include")
	m, err := a.read(root, nil)
	if err != nil {
		return nil, err
	}
	if m, err = pinned(m, document); err == nil {
		return m, nil
	}
	return nil, fmt.Errorf("%s: %w", path, err)
}

// assembly is a menu's document while the parts of other files are added to it.
type assembly struct {
	*parser
	root     *yaml.Node
	bytes    int
	included []string
}

// note records the file that n and its descendants come from. It adds a suffix to their anchors, to keep them apart
// from the anchors of other files.
func (a *assembly) note(n *yaml.Node, file, suffix string) {
	if a.files[n] = file; n.Anchor != "" {
		n.Anchor += suffix
	} else if n.Kind == yaml.AliasNode {
		n.Value += suffix
	}
	for _, child := range n.Content {
		a.note(child, file, suffix)
	}
}

func (a *assembly) include(at *yaml.Node, path string) {
	if slices.Contains(a.included, path) {
		a.failf(at, "%s is included twice", path)
	}
	text, err := yamlfile.ReadFile(path)
	if a.bytes += len(text); err == nil && a.bytes > MaxTextBytes {
		err = errTooLong
	}
	if err != nil {
		a.failf(at, "%v", err)
	}
	if a.included = append(a.included, path); a.err != nil {
		return
	}
	document, err := yamlfile.Document(text)
	if err != nil {
		a.err = fmt.Errorf("%s: %w", path, err)
		return
	}
	part := document.Content[0]
	a.note(part, path, fmt.Sprint("-file", len(a.included)))
	fields := a.fields(part, "an included file", "owner", "streams", "define", "lines", histogramsKey)
	for _, key := range []string{"streams", "define", histogramsKey} {
		for _, e := range a.entries(fields[key], key) {
			a.add(key, yaml.MappingNode, e.key, e.value)
		}
	}
	for _, line := range a.list(fields["lines"], "lines", MaxLines) {
		if fields["owner"] != nil && line.Kind == yaml.MappingNode && valueOf(line, "owner") == nil {
			owner := &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: a.text(fields["owner"], "owner")}
			line.Content = append(line.Content, scalar("owner"), owner)
		}
		a.add("lines", yaml.SequenceNode, line)
	}
}

// add appends to a section of the root, which it makes if need be.
func (a *assembly) add(key string, kind yaml.Kind, nodes ...*yaml.Node) {
	section := resolve(valueOf(a.root, key))
	if section == nil {
		remove(a.root, key)
		section = &yaml.Node{Kind: kind, Line: nodes[0].Line}
		a.files[section] = a.files[nodes[0]]
		at := len(a.root.Content)
		if lines := slices.Index(a.root.Content, valueOf(a.root, "lines")); lines > 0 {
			at = lines - 1 // anchors must come before the lines that use them
		}
		a.root.Content = slices.Insert(a.root.Content, at, scalar(key), section)
	}
	section.Content, section.Style = append(section.Content, nodes...), 0
}
