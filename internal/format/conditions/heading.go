package conditions

// Wherever a menu's text travels with a version that has payloads, a *heading* in front of the text lists them. So a
// version and its text are all that a builder or a replay needs. The heading is made of YAML comments:
//
//	# kestrel payloads 1
//	#   stage1 beam_spot 9f86d081884c7d65…
//	#   stage2 alignment default fallback
//	# end of payloads

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

const headingStart, headingEnd = "# kestrel payloads 1\n", "# end of payloads\n"

// Heading returns the heading that lists the sets. It is empty if both sets are.
func (s Sets) Heading() []byte {
	if len(s[0])+len(s[1]) == 0 {
		return nil
	}
	text := []byte(headingStart)
	for stage, set := range s {
		for _, p := range set {
			text = fmt.Appendf(text, "#   stage%d %v\n", stage+1, p)
		}
	}
	return append(text, headingEnd...)
}

// Before returns a menu's text with the heading of these sets, in place of any that it had.
func (s Sets) Before(text []byte) []byte {
	_, stored := SplitHeading(text)
	if heading := s.Heading(); heading != nil {
		return append(heading, stored...)
	}
	return stored
}

// SplitHeading divides a text into its heading, which may be empty, and the text of the stored menu.
func SplitHeading(text []byte) (heading, stored []byte) {
	if bytes.HasPrefix(text, []byte(headingStart)) {
		if at := bytes.Index(text, []byte(headingEnd)); at >= 0 {
			return text[:at+len(headingEnd)], text[at+len(headingEnd):]
		}
	}
	return nil, text
}

// ParseHeading reads a heading, and fails unless it lists exactly the payloads that the version stands for.
func ParseHeading(version string, heading []byte) (sets Sets, _ error) {
	for line := range strings.Lines(string(heading)) {
		words := strings.Fields(line)
		if len(words) < 4 {
			continue
		}
		if stage := slices.Index([]string{"stage1", "stage2"}, words[1]); stage >= 0 {
			sets[stage] = sets[stage].With(Payload{Name: words[2], Hash: wellFormedHash.FindString(words[3]), FellBack: len(words) > 4})
		}
	}
	if found := VersionOf(version, sets); found != version {
		return Sets{}, fmt.Errorf("menu %s: the payloads that its text lists are those of version %s", version, found)
	}
	return sets, nil
}

// Texts keeps menus' texts by their versions, and has each stored menu only once. The entry of a version with payloads
// is just its heading.
type Texts map[string]string

// Add keeps the text of a version.
func (t Texts) Add(version string, text []byte) {
	heading, stored := SplitHeading(text)
	t[version] = string(heading)
	t[Base(version)] = string(stored)
}

// Get returns the text that was added for a version.
func (t Texts) Get(version string) (text []byte, found bool) {
	own, found := t[version]
	if version == Base(version) || !found {
		return []byte(own), found
	}
	stored, found := t[Base(version)]
	return []byte(own + stored), found
}
