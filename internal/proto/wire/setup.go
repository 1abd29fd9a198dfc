package wire

import "valmont.example/kestrel/internal/site"

// Setup is what a builder needs for the slices that follow it.
type Setup struct {
	// Session differs for each dispatcher and run.
	Session uint64 `json:"session"`
	Run     uint32 `json:"run"` // 0 between runs
	// Menus has, by version, the texts of those that a slice may yet be stamped with.
	Menus  map[string][]byte `json:"menus,omitempty"`
	Stores []site.Node       `json:"stores"`
	// Moved is the readouts that are not where the site file has them.
	Moved []site.Node `json:"moved,omitempty"`
	// Skipped is the readouts that a builder need not reach in order to offer credit.
	Skipped []int `json:"skipped,omitempty"`
}
