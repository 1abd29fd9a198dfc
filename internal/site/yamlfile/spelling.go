package yamlfile

import (
	"regexp"
	"strconv"
	"strings"
)

var otherBase = regexp.MustCompile(`^0(?:x[0-9a-fA-F]+|o[0-7]+)$`)

// Plain turns YAML 1.2's other spellings of a truth value or a whole number, such as TRUE and 0x10, into the usual ones. It
// leaves any other text as it is.
func Plain(text string) string {
	switch text {
	case "True", "TRUE", "False", "FALSE":
		return strings.ToLower(text)
	}
	if n, err := strconv.ParseUint(text, 0, 64); err == nil && otherBase.MatchString(text) {
		return strconv.FormatUint(n, 10)
	}
	return text
}
