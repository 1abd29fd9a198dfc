package sitefile

import (
	"slices"

	"valmont.example/kestrel/internal/site/scenario"
)

// Under returns the site with another scenario. The result must be saved and loaded again before use. If the scenario
// plays an export, the export replaces the site's own boards, and their rate and sizes as the file gives them.
func (s File) Under(sc scenario.Scenario) File {
	if s.Scenario = sc; !sc.Plays() {
		return s
	}
	s.Site, s.cabling = new(*s.Site), slices.Clone(s.cabling)
	s.BoardProgram, s.stated.BoardProgram, s.stated.EventBytes, s.stated.Rate = nil, nil, nil, nil
	for i := range s.cabling {
		s.cabling[i].fragmentBytes = 0
	}
	return s
}
