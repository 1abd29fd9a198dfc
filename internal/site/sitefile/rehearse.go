package sitefile

import (
	"slices"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// Under returns the site with another scenario. The result must be saved and loaded again before use. If the scenario
// plays an export, the export replaces the site's own boards, and their rate and sizes as the file gives them.
func (s File) Under(sc scenario.Scenario) File {
	s.Scenario, s.Site = sc, new(*s.Site)
	s.Transfer.Rehearsal = false
	if s.transferKeys() == nil { // any movers were there for the earlier scenario
		s.Nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n site.Node) bool { return n.Role == site.Mover })
	}
	if !sc.Plays() {
		return s
	}
	s.cabling = slices.Clone(s.cabling)
	s.BoardProgram, s.stated.BoardProgram, s.stated.EventBytes, s.stated.Rate = nil, nil, nil, nil
	for i := range s.cabling {
		s.cabling[i].fragmentBytes = 0
	}
	return s
}
