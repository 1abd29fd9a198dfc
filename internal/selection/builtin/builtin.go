// Package builtin tells Kestrel's own algorithms, which reconstruct the synthetic detector, from those that a user's
// program registers. A menu that uses only built-in algorithms needs no release.
package builtin

import "valmont.example/kestrel/trigger"

type identity struct {
	name    string
	version int
}

var registered = map[identity]bool{}

// Register is [trigger.Register] for a built-in algorithm. It must be called from an init function.
func Register(spec trigger.Spec) {
	trigger.Register(spec)
	registered[identity{spec.Name, spec.Version}] = true
}

// Has reports whether that version of an algorithm is built in.
func Has(name string, version int) bool { return registered[identity{name, version}] }
