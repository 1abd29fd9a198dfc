package conditions

import (
	"cmp"
	"strings"
)

// Version is what a decision records of its menu. Its text has one of these forms:
//
//	MENU            neither stage has a set of payloads
//	MENU.SET1       only stage one has one, as while an event is parked
//	MENU.SET1.SET2  stage two has one; SET1 is 0 if stage one has none
type Version struct {
	// Menu is the version of the stored menu.
	Menu string
	// Sets has the ID of each stage's set.
	Sets [2]string
}

const separator, noSet = ".", "0"

// MaxVersionBytes is the length of a version that has all three parts.
const MaxVersionBytes = 3*16 + 2

// ParseVersion splits a version into its parts.
func ParseVersion(text string) (v Version) {
	v.Menu, text, _ = strings.Cut(text, separator)
	v.Sets[0], v.Sets[1], _ = strings.Cut(text, separator)
	if v.Sets[0] == noSet {
		v.Sets[0] = ""
	}
	return v
}

func (v Version) String() string {
	switch {
	case v.Sets[1] != "":
		return v.Menu + separator + cmp.Or(v.Sets[0], noSet) + separator + v.Sets[1]
	case v.Sets[0] != "":
		return v.Menu + separator + v.Sets[0]
	}
	return v.Menu
}

// VersionOf returns the version of a stored menu together with some payloads.
func VersionOf(menu string, payloads Sets) string {
	return Version{Base(menu), [2]string{payloads[0].ID(), payloads[1].ID()}}.String()
}

// Base returns a version without its payloads, which is the version of the stored menu.
func Base(version string) string { return ParseVersion(version).Menu }

// AsParked returns a version without stage two's payloads.
func AsParked(version string) string { return Rebase(version, version) }

// Rebase returns the version of another stored menu, with the stage-one payloads of the given version.
func Rebase(version, menu string) string {
	return Version{Menu: Base(menu), Sets: [2]string{ParseVersion(version).Sets[0]}}.String()
}

// WithStageTwo returns a version in which stage two has the set with the given ID.
func WithStageTwo(version, set string) string {
	v := ParseVersion(version)
	v.Sets[1] = set
	return v.String()
}
