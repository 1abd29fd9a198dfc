package menu

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site/yamlfile"
)

// reader walks YAML nodes, which unlike decoded structs keep their line
// numbers. It remembers the first error and returns zero values from then on.
// A nil node is a key that was left out.
type reader struct {
	err   error
	files map[*yaml.Node]string // where each node is from, in a menu of several files
	// respelled is the first value that was written in one of YAML's other spellings.
	respelled string
}

func (r *reader) place(n *yaml.Node) string {
	if file := r.files[n]; file != "" {
		return fmt.Sprintf("%s: line %d", file, n.Line)
	}
	return fmt.Sprint("line ", n.Line)
}

func (r *reader) failf(at *yaml.Node, format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%s: %w", r.place(at), fmt.Errorf(format, args...))
	}
}

// loadDocument returns the text's only document.
func loadDocument(text []byte, stored bool) (*yaml.Node, error) {
	load := yamlfile.Document
	if stored {
		load = yamlfile.StoredDocument
	}
	document, err := load(withoutHeading(text))
	if errors.Is(err, yamlfile.ErrEmpty) {
		return nil, errors.New("the menu is empty; one that is meant to reject everything says `name: none`")
	}
	return document, err
}

// resolve follows an alias, and makes nil of a null.
func resolve(n *yaml.Node) *yaml.Node {
	if n != nil && n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	if n == nil || n.Kind == yaml.ScalarNode && n.ShortTag() == "!!null" {
		return nil
	}
	return n
}

type entry struct{ key, value *yaml.Node }

// entries lists a map in the order written.
func (r *reader) entries(n *yaml.Node, what string) []entry {
	if n = resolve(n); n == nil || r.err != nil {
		return nil
	}
	if n.Kind != yaml.MappingNode {
		r.failf(n, "%s must be `key: value` pairs", what)
		return nil
	}
	entries, seen := make([]entry, 0, len(n.Content)/2), map[string]*yaml.Node{}
	for pair := range slices.Chunk(n.Content, 2) {
		if pair[0].Kind != yaml.ScalarNode {
			r.failf(pair[0], "a key in %s must be a plain name", what)
		} else if first, twice := seen[pair[0].Value]; twice {
			r.failf(pair[0], "%q is already given on %s", pair[0].Value, r.place(first))
		}
		seen[pair[0].Value] = pair[0]
		entries = append(entries, entry{pair[0], pair[1]})
	}
	return entries
}

// fields reads a map that may have only the given keys.
func (r *reader) fields(n *yaml.Node, what string, keys ...string) map[string]*yaml.Node {
	fields := map[string]*yaml.Node{}
	for _, e := range r.entries(n, what) {
		if !slices.Contains(keys, e.key.Value) {
			r.failf(e.key, "unknown key %q in %s; the keys are: %s", e.key.Value, what, strings.Join(keys, ", "))
		}
		fields[e.key.Value] = e.value
	}
	return fields
}

func (r *reader) list(n *yaml.Node, what string, limit int) []*yaml.Node {
	switch n = resolve(n); {
	case n == nil || r.err != nil:
	case n.Kind != yaml.SequenceNode:
		r.failf(n, "%s must be a list: [a, b], or each item on a line that begins with `- `", what)
	case len(n.Content) > limit:
		r.failf(n.Content[limit], "%s may have at most %d items", what, limit)
	default:
		return n.Content
	}
	return nil
}

// required returns a field that the map at parent must have.
func (r *reader) required(parent *yaml.Node, fields map[string]*yaml.Node, key string) *yaml.Node {
	if fields[key] == nil {
		r.failf(parent, "`%s` is missing", key)
		return parent
	}
	return fields[key]
}

func (r *reader) text(n *yaml.Node, what string) string {
	switch value := resolve(n); {
	case value == nil:
		r.failf(n, "%s has no value", what)
	case value.Kind != yaml.ScalarNode:
		r.failf(n, "%s takes one value, not a list or a map", what)
	default:
		return strings.TrimSpace(value.Value)
	}
	return ""
}

// plain is text for a truth value or a number.
func (r *reader) plain(n *yaml.Node, what string) string {
	text := r.text(n, what)
	plain := yamlfile.Plain(text)
	if plain != text && r.respelled == "" {
		r.respelled = text
	}
	return plain
}

var namePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.-]{0,63}$`)

func (r *reader) name(n *yaml.Node, what string) string {
	name := r.text(n, what)
	if !namePattern.MatchString(name) {
		r.failf(n, "%s %q must be a letter followed by up to 63 letters, digits, `_`, `.` or `-`", what, name)
	}
	return name
}

func (r *reader) number(n *yaml.Node, what string) float64 {
	f, err := parseNumber(r.plain(n, what))
	if err != nil {
		r.failf(n, "%s: %v", what, err)
	}
	return f
}

// count reads a whole number of at least 1, which is also its default.
func (r *reader) count(n *yaml.Node, what string) int {
	if n == nil {
		return 1
	}
	f := r.number(n, what)
	if f < 1 || f > maxFactor || f != math.Trunc(f) {
		r.failf(n, "%s must be a whole number from 1 to %d", what, int(maxFactor))
		return 1
	}
	return int(f)
}
