package yamlfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

var (
	// harmlessTags only repeat what a key's type says already.
	harmlessTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!map", "!!seq", "!!merge"}
	anchorName   = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]*$`)
)

// Dropped describes each place where YAML has taken the start of a value for a tag or an anchor
// that nobody can have meant. A formula that begins with `!` would lose its negation.
func Dropped(document *yaml.Node) (dropped []string) {
	var visit func(n *yaml.Node)
	visit = func(n *yaml.Node) {
		if n.Tag == "!" || n.Style&yaml.TaggedStyle != 0 && !slices.Contains(harmlessTags, n.Tag) {
			dropped = append(dropped, fmt.Sprintf("line %d: YAML takes the leading `%.40s` for a tag, and drops it", n.Line, n.Tag))
		}
		if n.Anchor != "" && !anchorName.MatchString(n.Anchor) {
			dropped = append(dropped, fmt.Sprintf("line %d: YAML takes the leading `&%.40s` for an anchor, and drops it", n.Line, n.Anchor))
		}
		for _, child := range n.Content {
			visit(child)
		}
	}
	visit(document)
	return dropped
}

// swallowedItem finds a line that looks like an item of a list, and that YAML has taken for more text of the item
// above. It returns the line's number, or 0.
func swallowedItem(n *yaml.Node, lines []string) (line int) {
	spaced := func(text string) string { return strings.ReplaceAll(text, "\t", " ") }
	indent := func(line string) int { return len(line) - len(strings.TrimLeft(line, " ")) }
	for _, child := range n.Content {
		const quoted = yaml.SingleQuotedStyle | yaml.DoubleQuotedStyle | yaml.LiteralStyle | yaml.FoldedStyle
		if value := spaced(child.Value); n.Kind == yaml.SequenceNode && child.Style&quoted == 0 && strings.Contains(value, "- ") {
			for at := child.Line; at < len(lines); at++ {
				text, _, _ := strings.Cut(spaced(lines[at]), " #")
				if text = strings.TrimSpace(text); text == "" {
					continue
				} else if !strings.Contains(value, text) || indent(spaced(lines[at])) <= indent(lines[child.Line-1]) {
					break
				} else if strings.HasPrefix(text, "- ") {
					return at + 1
				}
			}
		}
		if line = swallowedItem(child, lines); line > 0 {
			return line
		}
	}
	return 0
}

// sizes remembers how long each anchored node is when written out.
type sizes map[*yaml.Node]int

// of is the fewest bytes that n takes with its aliases written out. It stops counting past MaxBytes.
func (s sizes) of(n *yaml.Node) int {
	if n.Kind == yaml.AliasNode {
		return s[n.Alias]
	}
	if n.Anchor != "" {
		s[n] = MaxBytes + 1 // for an alias inside the node itself
	}
	size := len(n.Value)
	for _, child := range n.Content {
		size = min(size+1+s.of(child), MaxBytes+1)
	}
	if n.Anchor != "" {
		s[n] = size
	}
	return size
}
