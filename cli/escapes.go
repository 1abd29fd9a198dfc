package cli

import (
	"strings"
	"unicode"
)

// withoutEscapes replaces the characters with which a hook's or an algorithm's words could steer a terminal. It keeps lines and columns.
func withoutEscapes(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return '?'
		}
		return r
	}, text)
}
