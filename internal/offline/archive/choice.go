package archive

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Choice says which of a block's verdicts a reader keeps. The zero value keeps none.
type Choice struct {
	wants func(*menu.Menu, *parcel.Verdict) bool
	// most limits the events that are kept of each share. 0 means no limit.
	most uint64
	// only, unless nil, has the only events that may be kept.
	only *ids.Set
}

// Stream chooses the events whose bytes a stream keeps. The empty name stands for every saved event.
func Stream(name string) Choice {
	switch name {
	case "":
		return Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool { return v.Reason.Decision() == parcel.DecisionSaved }}
	case ParkedSample:
		return Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool { return v.Reason == parcel.Parked && len(v.Boards) == 0 }}
	case KeptEvents:
		return Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool { return v.Held }}
	case QuarantineStream:
		return Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool {
			return v.Reason == parcel.Incomplete && v.Held && !v.CutDown()
		}}
	}
	return Choice{wants: func(m *menu.Menu, v *parcel.Verdict) bool {
		return v.Reason.Decision() == parcel.DecisionSaved && slices.Contains(Streams(m, v.Outcome), name)
	}}
}

// Summaries chooses the events of which a stream keeps a summary. The empty name stands for every stream but
// quarantine, which has all the summaries of incomplete events.
func Summaries(name string) Choice {
	if name == QuarantineStream {
		return Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool { return v.Reason == parcel.Incomplete && v.CutDown() }}
	}
	return Choice{wants: func(m *menu.Menu, v *parcel.Verdict) bool {
		return !v.Summaries.Empty() && v.Reason != parcel.Incomplete && (name == "" || v.Summaries.Has(m.StreamNumber(name)))
	}}
}

// Rows chooses the events that a table of a stream has. Under a menu in which the stream has `keep`, those are its
// summaries. Quarantine has both whole events and summaries. Otherwise Rows is Stream.
func Rows(name string) Choice {
	whole, summaries := Stream(name), Summaries(name)
	return Choice{wants: func(m *menu.Menu, v *parcel.Verdict) bool {
		return name != "" && summaries.wants(m, v) || whole.wants(m, v)
	}}
}

// Whole narrows a choice to the events that are not merely summarised.
func (c Choice) Whole() Choice {
	return Choice{most: c.most, only: c.only, wants: func(m *menu.Menu, v *parcel.Verdict) bool { return !v.CutDown() && c.wants(m, v) }}
}

// Passing narrows a choice to the events that passed a line's stage one. An empty name leaves it as it is.
func (c Choice) Passing(line string) Choice {
	if line == "" {
		return c
	}
	return Choice{most: c.most, only: c.only, wants: func(m *menu.Menu, v *parcel.Verdict) bool {
		return c.wants(m, v) && slices.Contains(m.LineNames(v.Passed), line)
	}}
}

// First narrows a choice to the first events of each share. A production block that is still open has a million parked.
func (c Choice) First(events uint64) Choice { return Choice{c.wants, events, c.only} }

// Among narrows a choice to some events.
func (c Choice) Among(events ids.Set) Choice { return Choice{c.wants, c.most, &events} }

// among returns the IDs that the choice keeps in one stretch of a share. earlier holds what was kept of the previous
// stretches, and may be nil.
func (c Choice) among(share *Share, earlier *parcel.Digest) (chosen ids.Set) {
	if c.wants == nil {
		return nil
	}
	wanted := share.Sheet.Select(func(v *parcel.Verdict) bool { return c.wants(share.Menu, v) })
	if c.only != nil {
		wanted = wanted.Intersect(*c.only)
	}
	if c.most == 0 {
		return wanted
	}
	left := c.most
	if earlier != nil {
		left -= earlier.Sheet.IDs().Len()
	}
	for _, r := range wanted {
		r.End = r.First + min(r.Len(), left)
		chosen.Add(r)
		left -= r.Len()
	}
	return chosen
}
