package menu

// This file reads lists of boards. The text that is stored has numbers in place of the names of parts, so a menu keeps
// its meaning and its version when a site renames or redraws a part.

import (
	"strconv"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site/parts"
)

// boards reads a value, or a list of values, with numbers, ranges and names of parts.
func (p *parser) boards(n *yaml.Node, what string) parcel.Set {
	items := []*yaml.Node{n}
	if list := resolve(n); list != nil && list.Kind == yaml.SequenceNode {
		items = p.list(n, what, parcel.MaxMember+1)
	}
	var lists []string
	for _, item := range items {
		lists = append(lists, p.text(item, what))
	}
	if p.err != nil {
		return ""
	}
	boards, err := parts.Ask(nil, lists...)
	if err == nil {
		return boards
	}
	if boards, err = parts.Ask(p.parts, lists...); err != nil {
		p.failf(n, "%s: %v", what, err)
		return ""
	}
	*n = yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: boards.Ranges(), Anchor: n.Anchor, Line: n.Line, LineComment: n.LineComment}
	p.menu.rewritten = true
	return boards
}

type boardValue struct {
	board int
	value *yaml.Node
}

// byBoard lists a map whose keys are lists of boards, with an entry for each board. The document is changed likewise.
func (p *parser) byBoard(n *yaml.Node, what string) (values []boardValue) {
	keys := map[int]string{}
	var pairs []*yaml.Node
	for _, e := range p.entries(n, what) {
		written, value := e.key.Value, e.value
		for board := range p.boards(e.key, what).All() {
			if other, twice := keys[board]; twice {
				p.failf(e.key, "board %d is in both `%s` and `%s`, and can have only one value", board, other, written)
				return nil
			}
			key := e.key
			if number := strconv.Itoa(board); number != written {
				key, p.menu.rewritten = scalar(number), true
				key.Line = e.key.Line
			}
			keys[board], values, pairs = written, append(values, boardValue{board, e.value}), append(pairs, key, value)
			if plain := resolve(value); plain != nil { // only the first may define an anchor
				value = scalar(plain.Value)
			}
		}
	}
	if p.err == nil && len(pairs) > 0 {
		resolve(n).Content = pairs
	}
	return values
}
