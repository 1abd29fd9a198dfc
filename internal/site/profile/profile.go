// Package profile describes the beam that a run asks of a synthetic detector.
// Nodes carry it to the board program, and do not act on it.
package profile

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/site/yamlfile"
)

// MaxLength is the longest that a beam may be planned for.
const MaxLength = 7 * 24 * time.Hour

// Phase is a stretch of beam. Rate and To are multiples of the run's
// rate; with To set, the beam ramps linearly from Rate to it.
type Phase struct {
	For  time.Duration `yaml:"for" json:"for_ns"`
	Rate float64       `yaml:"rate" json:"rate"`
	To   *float64      `yaml:"to,omitempty" json:"to,omitempty"`
}

// SetDefaults makes a phase run at the full rate.
func (p *Phase) SetDefaults() { p.Rate = 1 }

// End returns the multiple of the rate at which the phase ends.
func (p Phase) End() float64 {
	if p.To != nil {
		return *p.To
	}
	return p.Rate
}

// Length is the time from the start of the first phase to the end of the last.
func Length(phases []Phase) (length time.Duration) {
	for _, p := range phases {
		length += p.For
	}
	return length
}

// Peak is the highest multiple of the rate. With no phases the beam is constant.
func Peak(phases []Phase) (peak float64) {
	if len(phases) == 0 {
		return 1
	}
	for _, p := range phases {
		peak = max(peak, p.Rate, p.End())
	}
	return peak
}

// Check holds a run's rate, block and phases to their limits.
func Check(c *yamlfile.Checker, rate float64, block time.Duration, phases []Phase) {
	yamlfile.Within(c, "rate", rate, 0.001, 1e9)
	yamlfile.Within(c, "block", block, 10*time.Millisecond, time.Hour)
	for i, p := range phases {
		key := fmt.Sprintf("beam[%d]", i)
		c.Require(p.For != 0, key+".for", "a phase needs a length, such as 30s")
		yamlfile.Within(c, key+".for", p.For, time.Millisecond, MaxLength)
		c.Require(p.Rate >= 0 && p.Rate <= 100, key+".rate", "%v is not between 0 and 100; it is a multiple of the scenario's rate", p.Rate)
		yamlfile.Within(c, key+".to", p.End(), 0, 100)
	}
	c.Require(Length(phases) <= MaxLength, "beam", "lasts longer than %v", MaxLength)
	c.Require(rate*Peak(phases) <= 1e9, "beam", "peaks above one event a nanosecond")
}

// BoardFault is a scenario's step that hits a board.
type BoardFault struct {
	Do     string        `json:"do"`
	Board  int           `json:"board"`
	Factor float64       `json:"factor,omitempty"` // of scale_board
	At     time.Duration `json:"at_ns"`
	For    time.Duration `json:"for_ns,omitempty"`
	Every  time.Duration `json:"every_ns,omitempty"`
}

// InForce reports whether the fault hits a collision at that beam time.
func (f BoardFault) InForce(t time.Duration) bool {
	since := t - f.At
	if since > 0 && f.Every > 0 {
		since %= f.Every
	}
	return since >= 0 && (f.For == 0 || since < f.For)
}
