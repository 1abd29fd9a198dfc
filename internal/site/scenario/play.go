package scenario

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Play describes a raw export whose events take the place of the simulated ones. It is measured, not written by hand.
type Play struct {
	Folder string `yaml:"folder"`
	Events int    `yaml:"events"`
	// Sum is a hash of the events, by which every reader knows that it has the same ones.
	Sum string `yaml:"sum"`
	// BoardBytes is the mean size of each board's fragment.
	BoardBytes []int `yaml:"board_bytes,flow"`
}

// Plays reports whether the events are those of a raw export.
func (s Scenario) Plays() bool { return s.Play.Folder != "" }

// Playing is the scenario with the export's events, and its detector.
func (s Scenario) Playing(p Play) Scenario {
	s.Play, s.Detector = p, Detector{Boards: len(p.BoardBytes), HotBoards: HotBoards{Factor: 1}, Parts: s.Detector.Parts}
	for _, bytes := range p.BoardBytes {
		s.Detector.EventBytes += bytes
	}
	s.Detector.EventBytes = min(s.Detector.EventBytes, event.MaxEventBytes) // the means are rounded up
	return s
}

func (s Scenario) checkPlay(c *yamlfile.Checker) {
	c.Require(len(s.Play.BoardBytes) == s.Detector.Boards, "detector.boards", "the events in %s have %d boards, not %d", s.Play.Folder, len(s.Play.BoardBytes), s.Detector.Boards)
	yamlfile.Within(c, "detector.boards", s.Detector.Boards, 1, maxBoards)
	yamlfile.Within(c, "detector.event_bytes", s.Detector.EventBytes, event.MinFragmentBytes, event.MaxEventBytes)
	c.Require(len(s.Signal) == 0, "signal", "it is for the simulated detector, and cannot be mixed into played events")
	c.Require(!s.Bad.Traps(), "bad", "poison and fatal are made of the simulated detector's hits, and cannot be put into played events")
}
