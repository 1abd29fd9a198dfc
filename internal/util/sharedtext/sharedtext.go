// Package sharedtext holds many texts that are nearly alike in little more memory than one of them takes.
//
// A text is cut into chunks, and equal chunks are held once in the whole process. The cuts follow the content, so an
// insertion changes only the chunks around it. This is known as content-defined chunking.
package sharedtext

import (
	"slices"
	"unique"
)

const (
	leastChunk, longestChunk = 512, 4096
	// A chunk ends where the top cutBits of a rolling hash are zero. So the mean chunk has about 1 KB.
	cutBits = 9
	// spread makes the top bits depend on all others. It is 2^64 divided by the golden ratio.
	spread = 0x9e3779b97f4a7c15
)

// Text is a text that never changes. The zero value is empty.
type Text struct{ chunks []unique.Handle[string] }

// Of returns a Text with these bytes, to which it keeps no reference.
func Of(text []byte) Text {
	var chunks []unique.Handle[string]
	for len(text) > 0 {
		n := firstChunk(text)
		chunks, text = append(chunks, unique.Make(string(text[:n]))), text[n:]
	}
	return Text{slices.Clone(chunks)} // without the room that append has left
}

// firstChunk returns the length of a text's first chunk.
func firstChunk(text []byte) int {
	text = text[:min(len(text), longestChunk)]
	var hash uint64 // of the last 64 bytes
	for i, b := range text {
		if hash = hash<<1 + uint64(b); i >= leastChunk && hash*spread>>(64-cutBits) == 0 {
			return i + 1
		}
	}
	return len(text)
}

// Bytes returns a new copy of the text, or nil if it is empty.
func (t Text) Bytes() []byte {
	length := 0
	for _, chunk := range t.chunks {
		length += len(chunk.Value())
	}
	text := slices.Grow([]byte(nil), length)
	for _, chunk := range t.chunks {
		text = append(text, chunk.Value()...)
	}
	return text
}
