package releasestore

import (
	"fmt"
	"regexp"
)

var (
	wellFormedName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.+-]{0,63}$`)
	// reservedName matches the words that mean something else in a menu: the start of a hash, and the built-in algorithms.
	reservedName = regexp.MustCompile(`^([0-9a-f]{12,}|built-in)$`)
)

// CheckName says why a name cannot be a release's, if it cannot.
func CheckName(name string) error {
	if !wellFormedName.MatchString(name) {
		return fmt.Errorf("%.80q cannot be a release's name: use up to 64 letters, digits and _.+-, beginning with a letter or digit", name)
	} else if reservedName.MatchString(name) {
		return fmt.Errorf("%q cannot be a release's name, since a menu would take it for a hash or for the built-in algorithms", name)
	}
	return nil
}
