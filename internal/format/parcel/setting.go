package parcel

import "fmt"

// Setting is everything that a decision depends on, besides the event's bytes and identity. The dispatcher gives each
// slice a setting. If several attempts judge a slice, the setting of the winning result is the one that is recorded.
type Setting struct {
	Menu  string `json:"menu"` // its version
	Level int    `json:"prescale_level"`
	// Early means that prescales act before their streams' lines run, and that events may be built in two steps.
	Early bool `json:"early_prescales,omitempty"`
	// Masked holds the boards that are not counted as part of the detector.
	Masked Set `json:"masked,omitempty"`
	// FetchedLast holds the boards of slow readouts. They were fetched only for the events whose algorithms asked for
	// them, or that stage one did not reject. That by itself keeps no event from any line.
	FetchedLast Set `json:"fetched_last,omitempty"`
}

// AllowsPartly reports whether an event may be rejected without being built whole.
func (s Setting) AllowsPartly() bool { return s.Early || !s.FetchedLast.Empty() }

// Describe is the setting in words, for messages.
func (s Setting) Describe() string {
	text := fmt.Sprintf("menu %s, level %d", s.Menu, s.Level)
	if s.Early {
		text += ", early prescales"
	}
	if !s.Masked.Empty() {
		text += fmt.Sprintf(", boards %v masked", s.Masked)
	}
	if !s.FetchedLast.Empty() {
		text += fmt.Sprintf(", boards %v fetched last", s.FetchedLast)
	}
	return text
}
