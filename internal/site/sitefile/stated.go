package sitefile

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// stated holds what a site file itself says about the detector and about the nodes' memory and disk. Whatever the file
// leaves out comes from its scenario.
type stated struct {
	Boards        *int            `yaml:"boards,omitempty"`
	EventBytes    *int            `yaml:"event_bytes,omitempty"`
	Rate          *float64        `yaml:"rate,omitempty"`
	ReadoutBuffer *time.Duration  `yaml:"readout_buffer,omitempty"`
	PageSegments  *int            `yaml:"page_segments,omitempty"`
	Block         *time.Duration  `yaml:"block,omitempty"`
	BufferBytes   *yamlfile.Bytes `yaml:"buffer_bytes,omitempty"`
	SpillBytes    *yamlfile.Bytes `yaml:"spill_bytes,omitempty"`
	BoardProgram  *command        `yaml:"board_program,omitempty,flow"`

	AutoMask *scenario.AutoMask `yaml:"auto_mask,omitempty,flow"`
	Transfer *scenario.Transfer `yaml:"transfer,omitempty"`

	scenario.Keeping `yaml:",inline"`
	scenario.Upkeep  `yaml:",inline"`
}

// command is a program and its arguments, or `none`.
type command []string

// SetShort takes a program with no arguments.
func (c *command) SetShort(text string) error {
	if *c = (command{text}); text == "none" {
		*c = command{}
	}
	return nil
}

// cable is what a site file says of one readout's boards.
type cable struct {
	boards        int
	fragmentBytes float64
}

const maxBoards = 4096

// ConfigOf is the configuration of a site that states none of its own.
func ConfigOf(sc scenario.Scenario) site.Config {
	return site.Config{
		PageSegments:  sc.PageSegments,
		Upkeep:        sc.SiteUpkeep(),
		Transfer:      sc.Transfer.Policy(),
		FragmentBytes: sc.BoardBytes(), Rate: sc.Rate, PeakRate: sc.PeakRate(), ReadoutBuffer: sc.ReadoutBuffer, Block: sc.Block,
		BufferBytes: int64(sc.BufferBytes), SpillBytes: int64(sc.SpillBytes), Keeping: sc.WithDefaults(),
		AutoMask: sc.AutoMask.Policy(), Parts: sc.Detector.Parts.Names(),
	}
}

// stateAll states all of the site's configuration, so that its file needs no scenario.
func (s *File) stateAll() stated {
	return stated{
		new(s.Boards()), new(s.EventBytes()), &s.PeakRate, &s.ReadoutBuffer, s.stated.PageSegments, &s.Block,
		new(yamlfile.Bytes(s.BufferBytes)), new(yamlfile.Bytes(s.SpillBytes)), new(command(s.BoardProgram)),
		cmp.Or(s.stated.AutoMask, s.Scenario.AutoMask),
		s.stated.Transfer,
		s.stated.Or(s.Scenario.Keeping),
		s.stated.Over(s.Scenario.Upkeep),
	}
}

func override[T any](value, with *T) {
	if with != nil {
		*value = *with
	}
}

// configure sets s.Config and each readout's boards from what the file states, and from the scenario
// where it is silent. The scenario is made to agree, so that a synthetic detector fits the site.
func (s *File) configure(lines yamlfile.Lines) error {
	sc, st := &s.Scenario, &s.stated
	var cabled int
	for _, c := range s.cabling {
		cabled += c.boards
	}
	sc.Detector.Boards = cmp.Or(cabled, sc.Detector.Boards)
	override(&sc.Detector.Boards, st.Boards)
	override(&sc.Detector.EventBytes, st.EventBytes)
	override(&sc.ReadoutBuffer, st.ReadoutBuffer)
	override(&sc.PageSegments, st.PageSegments)
	override(&sc.Block, st.Block)
	override(&sc.BufferBytes, st.BufferBytes)
	override(&sc.SpillBytes, st.SpillBytes)
	if sc.Detector.Boards < 1 || sc.Detector.Boards > maxBoards {
		return lines.Errorf("boards", "%d is not between 1 and %d", sc.Detector.Boards, maxBoards)
	}
	s.Config = ConfigOf(*sc)
	s.Keeping = st.Or(sc.Keeping).WithDefaults()
	s.Parts = s.parts.Names().Over(s.Parts)
	s.Upkeep = st.Over(sc.Upkeep).SiteUpkeep()
	s.Transfer = s.transferKeys().Policy()
	if st.Rate != nil {
		s.Rate, s.PeakRate = *st.Rate, *st.Rate
	}
	if st.BoardProgram != nil {
		s.BoardProgram = append([]string{}, *st.BoardProgram...)
	}
	if err := s.checkConfig(lines, sc.Detector, cabled); err != nil {
		return err
	}
	readouts := s.Nodes[:len(s.Of(site.Readout))]
	if cabled == 0 {
		s.cableByScenario(readouts)
	}
	if !s.Synthetic() {
		s.FragmentBytes = slices.Repeat([]float64{float64(sc.Detector.EventBytes) / float64(sc.Detector.Boards)}, sc.Detector.Boards)
	}
	if cabled == 0 {
		AssignBoards(readouts, s.FragmentBytes)
		return nil
	}
	next := 0
	for i, c := range s.cabling {
		readouts[i].FirstBoard, readouts[i].Boards = next, c.boards
		for range c.boards {
			s.FragmentBytes[next] = cmp.Or(c.fragmentBytes, s.FragmentBytes[next])
			next++
		}
	}
	return nil
}

func (s *File) cableByScenario(readouts []site.Node) {
	AssignBoards(readouts, s.FragmentBytes)
	for _, n := range readouts {
		s.ScenarioCabling = append(s.ScenarioCabling, n.Boards)
	}
}

func (s *File) checkConfig(lines yamlfile.Lines, d scenario.Detector, cabled int) error {
	c := &yamlfile.Checker{Lines: lines}
	yamlfile.Within(c, "event_bytes", d.EventBytes, d.Boards*event.MinFragmentBytes, event.MaxEventBytes)
	profile.Check(c, s.Rate, s.Block, nil)
	yamlfile.Within(c, "readout_buffer", s.ReadoutBuffer, 100*time.Millisecond, time.Hour)
	yamlfile.Within(c, "buffer_bytes", yamlfile.Bytes(s.BufferBytes), yamlfile.Bytes(max(1<<20, 8*d.EventBytes)), 1<<50)
	yamlfile.Within(c, "page_segments", s.PageSegments, 0, site.MaxPageSegments)
	yamlfile.Within(c, "spill_bytes", yamlfile.Bytes(s.SpillBytes), 0, 1<<50)
	racks := map[int]bool{}
	for _, store := range s.Of(site.Store) {
		racks[store.Rack] = true
	}
	s.stated.Or(s.Scenario.Keeping).CheckFor(c, len(racks))
	s.parts.Check(c, "parts", d.Boards)
	d.Parts.Check(c, "scenario.detector.parts", d.Boards)
	autoMask := cmp.Or(s.stated.AutoMask, s.Scenario.AutoMask).Resolved(c, s.Parts)
	autoMask.Check(c, d.Boards)
	s.AutoMask = autoMask.Policy()
	s.stated.Over(s.Scenario.Upkeep).CheckUpkeep(c, len(s.Of(site.Farm)), len(s.Of(site.Store)), len(racks))
	s.stated.Transfer.Check(c)
	readouts := len(s.Of(site.Readout))
	c.Require(readouts <= d.Boards, "readout[0]", "%d readouts are more than the detector's %d boards", readouts, d.Boards)
	c.Require(cabled == 0 || cabled == d.Boards, "boards", "the readouts are cabled to %d boards, not %d", cabled, d.Boards)
	for i, cable := range s.cabling {
		c.Require(cable.boards > 0 || cabled == 0 && cable.fragmentBytes == 0, "readout", "readout-%d lacks `boards`: give it for all readouts or for none, and with any `fragment_bytes`", i)
		c.Require(cable.fragmentBytes == 0 || cable.fragmentBytes >= event.MinFragmentBytes && cable.fragmentBytes <= event.MaxFragmentBytes,
			"readout", "readout-%d: fragment_bytes must be from %d to %d", i, event.MinFragmentBytes, event.MaxFragmentBytes)
	}
	if c.Err == nil && s.Synthetic() && (s.stated != stated{} || cabled > 0) {
		if err := s.Scenario.Check(); err != nil {
			c.Err = fmt.Errorf("the synthetic detector does not fit this site (for another, give board_program): %w", err)
		}
	}
	return c.Err
}
