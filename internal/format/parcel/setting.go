package parcel

import "fmt"

// Setting is all that a decision depends on, besides the event's bytes and identity.
// The dispatcher stamps one on each slice, and the result that wins has the last word on it.
type Setting struct {
	Menu  string `json:"menu"` // its version
	Level int    `json:"prescale_level"`
	// Early means that prescales act before their streams' lines run, and that events may be built in two steps.
	Early bool `json:"early_prescales,omitempty"`
	// Masked is the boards that are no part of the detector.
	Masked Set `json:"masked,omitempty"`
}

// Describe is the setting in words, for messages.
func (s Setting) Describe() string {
	text := fmt.Sprintf("menu %s, level %d", s.Menu, s.Level)
	if s.Early {
		text += ", early prescales"
	}
	if !s.Masked.Empty() {
		text += fmt.Sprintf(", boards %v masked", s.Masked)
	}
	return text
}
