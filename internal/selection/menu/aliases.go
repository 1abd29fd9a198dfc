package menu

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"go.yaml.in/yaml/v4"
)

// sharedFrom is the length from which a value that is repeated is written only once.
const sharedFrom = 256

// standingAlone returns a copy of a node that needs no other part of its document. Its aliases are written out, but a long
// value that is repeated gets an anchor, which is named by its content. So the text is about as long as the original, and
// does not depend on how that shared its values.
func standingAlone(n *yaml.Node) *yaml.Node {
	s := sharing{contents: map[*yaml.Node]content{}, written: map[content]*yaml.Node{}}
	return s.copy(n)
}

type sharing struct {
	contents map[*yaml.Node]content // of the original's nodes
	written  map[content]*yaml.Node // the copy's long values
}

// content is equal for nodes that have the same value.
type content struct {
	sum    [sha256.Size]byte
	length int // with its aliases written out
}

func (s *sharing) contentOf(n *yaml.Node) content {
	n = cmp.Or(n.Alias, n)
	c, known := s.contents[n]
	if known {
		return c
	}
	text := fmt.Appendf(nil, "%d %s %q", n.Kind, n.ShortTag(), n.Value)
	c.length = len(n.Value) + 2
	for _, child := range n.Content {
		inner := s.contentOf(child)
		text, c.length = append(text, inner.sum[:]...), c.length+inner.length
	}
	c.sum = sha256.Sum256(text)
	s.contents[n] = c
	return c
}

func (s *sharing) copy(n *yaml.Node) *yaml.Node {
	c := s.contentOf(n)
	if first := s.written[c]; first != nil {
		first.Anchor = fmt.Sprintf("same_%x", c.sum[:8])
		return &yaml.Node{Kind: yaml.AliasNode, Value: first.Anchor, Alias: first}
	}
	plain := *cmp.Or(n.Alias, n)
	children := plain.Content
	plain.Anchor, plain.Content = "", nil
	for i, child := range children {
		if plain.Kind == yaml.MappingNode && i%2 == 0 { // a menu's keys may not be aliases
			child = standingAlone(child)
		} else {
			child = s.copy(child)
		}
		plain.Content = append(plain.Content, child)
	}
	if c.length >= sharedFrom {
		s.written[c] = &plain
	}
	return &plain
}
