// Package builtin tells Kestrel's own algorithms, which reconstruct the synthetic detector, from those that a user's
// program registers. A menu that uses only built-in algorithms needs no release.
package builtin

import (
	"slices"

	"valmont.example/kestrel/trigger"
)

type identity struct {
	name    string
	version int
}

// registered has the columns of each.
var registered = map[identity][]string{}

// Register is [trigger.Register] for a built-in algorithm. It must be called from an init function.
func Register(spec trigger.Spec) {
	trigger.Register(spec)
	registered[identity{spec.Name, spec.Version}] = spec.Columns
}

// Has reports whether that version of an algorithm is built in.
func Has(name string, version int) bool {
	_, has := registered[identity{name, version}]
	return has
}

// Matches is Has for an algorithm of any release. One in C may have a built-in's name and version, so its columns must agree too.
func Matches(spec trigger.Spec) bool {
	columns, has := registered[identity{spec.Name, spec.Version}]
	return has && slices.Equal(columns, spec.Columns)
}
