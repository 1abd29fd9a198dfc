package view

import (
	"cmp"

	"valmont.example/kestrel/internal/proto/model"
)

// Load is one resource's bar.
type Load struct {
	Label string  `json:"label"`
	Text  string  `json:"text"`
	Nodes string  `json:"nodes"`
	Share float64 `json:"share"`
	Tone  Tone    `json:"tone"`
}

var resourceWords = map[model.Resource]string{
	model.FarmResource: "the farm's time", model.ReadoutResource: "a readout machine's speed", model.StoresResource: "the stores' speed",
	model.BufferResource: "the buffer's room before prescales", model.SpillResource: "a spill's room",
}

// Resource names what a load is of, with its machines.
func Resource(l model.Load) string {
	words := cmp.Or(resourceWords[l.Resource], string(l.Resource))
	if l.Unexplained {
		words = "the time for fetching events (the farm's processors are not busy)"
	} else if len(l.Nodes) > 0 {
		words += " (" + SomeOf(l.Nodes) + ")"
	}
	return words
}

// Need says in a sentence how much of a resource the beam needs. A need beyond 100% cannot be measured. It is worked out
// from what prescaled events cost, so the sentence calls it an estimate.
func Need(l model.Load) string {
	switch {
	case l.Need() >= model.MostNeed:
		return "The beam gets none of " + Resource(l)
	case l.Overload > 0:
		return "The beam needs " + Percent(l.Need()) + " of " + Resource(l) + ", by a rough estimate"
	}
	return "The beam needs " + Percent(l.Need()) + " of " + Resource(l)
}

// loads returns a bar for each resource, with the scarcest first.
func loads(s model.Status) (rows []Load) {
	for i, l := range s.Loads {
		row := Load{Label: string(l.Resource), Text: wholePercent(l.Need()), Nodes: SomeOf(l.Nodes), Share: l.Load, Tone: Good}
		if l.Need() >= model.MostNeed {
			row.Text = "none left"
		}
		if l.Unexplained {
			row.Label, row.Nodes = "fetching", "cause unknown"
		}
		if i == 0 {
			row.Tone = toneOf(s, "headroom_low")
		}
		rows = append(rows, row)
	}
	return rows
}

func headroom(s model.Status) Figure {
	f, left := Figure{Key: "headroom", Label: "Headroom", Limit: 1, Tone: toneOf(s, "headroom_low", "parking_unjudged")}, 0.0
	if b := s.Bottleneck; b != nil {
		f.Detail, left = "of "+Resource(*b), max(1-b.Load, 0)
		if b.Need() >= model.MostNeed {
			f.Detail = "the beam gets none " + f.Detail
		} else if b.Overload > 0 {
			f.Detail = "the beam needs about " + wholePercent(b.Need()) + " " + f.Detail
		} else if s.Level > 0 {
			f.Detail, left = "while prescales are raised", 0
		}
	}
	return f.showing(left, wholePercent, s.Bottleneck != nil)
}
