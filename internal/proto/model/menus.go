package model

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
)

// MenuRefused is a family of gauges, by version, of the menus that a farm node cannot run.
const MenuRefused = "menu_refused"

// Menu is a stored menu. Menus are kept forever.
type Menu struct {
	Version string    `json:"version"`
	Name    string    `json:"name"`
	Text    []byte    `json:"text,omitempty"`
	Streams []string  `json:"streams"` // by bit
	Levels  int       `json:"levels"`  // prescale levels, level 0 included
	Added   time.Time `json:"added"`
	AddedBy string    `json:"added_by"`
	InForce bool      `json:"in_force"`
	// Offered means that it is in force only as a new site's default, and that nobody has chosen it. It is never stored.
	Offered bool `json:"offered,omitempty"`
	// Algorithms has the version of each that the menu uses. Menus that the first three releases stored lack it.
	Algorithms map[string]int `json:"algorithms,omitempty"`
	// Releases has the hashes of the releases whose algorithms the menu uses, with that of stage one first.
	Releases []string `json:"releases,omitempty"`
	// Conditions has a rule for each condition that the menu's algorithms read.
	Conditions []conditions.Rule `json:"conditions,omitempty"`
	// Off is the lines that are switched off, and Failing the algorithms for which control did that.
	Off     []string `json:"off,omitempty"`
	Failing []string `json:"failing,omitempty"`
	// OffStreams is the streams for which every event is unexamined because of those lines, whatever the prescales do.
	OffStreams []string `json:"off_streams,omitempty"`
	// Histograms is those of the file, in the reply to storing one. It is never stored.
	Histograms *FileHistograms `json:"histograms,omitempty"`
}

// MenuBudget bounds the texts of menus that travel in one message. Offer it the newest first. It admits two, which
// cover a change of menu, and more while they are small. A node that needs another asks for that by its version.
type MenuBudget struct{ menus, bytes int }

// Admits reports whether a text may travel too.
func (b *MenuBudget) Admits(text []byte) bool {
	const always, mostBytes = 2, 1 << 20
	b.menus, b.bytes = b.menus+1, b.bytes+len(text)
	return b.menus <= always || b.bytes <= mostBytes
}

// NamedMenus lists the versions that the orders name, each once: the one in force, and then those of the fills, the newest first.
// Those of superseded changes come last.
func (o *Orders) NamedMenus() (versions []string) {
	var changes, superseded []MenuChange
	add := func(s *Schedule) {
		for i, change := range s.Menus {
			if s.Superseded(i) {
				superseded = append(superseded, change)
			} else {
				changes = append(changes, change)
			}
		}
	}
	for i := range o.Late {
		add(&o.Late[i].Schedule)
	}
	for i := range o.Open {
		add(&o.Open[i].Schedule)
	}
	listed := map[string]bool{"": true}
	for _, change := range slices.Backward(slices.Concat(superseded, changes, []MenuChange{{Menu: o.Menu}})) {
		if !listed[change.Menu] {
			versions, listed[change.Menu] = append(versions, change.Menu), true
		}
	}
	return versions
}
