package view

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Banner answers the shifter's first questions: is data being lost, how much, and where?
type Banner struct {
	Headline string `json:"headline"`
	Detail   string `json:"detail,omitempty"`
	Tone     Tone   `json:"tone"`
}

// BannerOf chooses the headline: a loss comes first, then a danger, and otherwise the run's state. An acknowledged
// warning no longer colours the banner, but a loss, a mask or a critical alarm always does. Earlier losses are appended to
// the headline.
func BannerOf(s model.Status) Banner {
	alarms := func(want func(model.Alarm) bool) []model.Alarm {
		return slices.DeleteFunc(slices.Clone(s.Alarms), func(a model.Alarm) bool { return !want(a) })
	}
	const destroyed = "data_destroyed" // that loss is in the past, and must not hide a present danger
	if losing := alarms(func(a model.Alarm) bool { return a.Losing }); len(losing) > 0 {
		// An alarm that has a total says more than the alarm of its cause.
		sized := losing[max(slices.IndexFunc(losing, func(a model.Alarm) bool { return a.Severity == losing[0].Severity && a.Lost > 0 }), 0)]
		b := Banner{"Data is being lost" + at(losing), Message(sized), Tone(s.Alarms[0].Severity)}
		if s.LiveTime.Now < 1 && s.Run != nil {
			b.Headline += ": live time " + Percent(s.LiveTime.Now)
		}
		b.Headline += awaitedPayloads(s)
		return b
	}
	b, unseen := calm(s), alarms(func(a model.Alarm) bool { return a.AcknowledgedBy == "" })
	switch critical := alarms(func(a model.Alarm) bool { return a.Severity == model.Critical && a.Name != destroyed }); {
	case len(critical) > 0:
		if b.Detail, b.Tone = Message(critical[0]), Critical; len(s.WaitsFor) == 0 {
			b.Headline = "Data is at risk" + at(critical)
		}
	case s.Storage.Gone > 0 && !slices.ContainsFunc(s.Alarms, func(a model.Alarm) bool { return a.Name == destroyed && a.AcknowledgedBy != "" }):
		return Banner{"Data has been lost" + awaitedPayloads(s), s.Storage.Loss(), Critical}
	case len(unseen) > 0:
		b.Detail, b.Tone = Message(unseen[0]), Warning
	}
	b.Headline += awaitedPayloads(s) + lasting(s)
	return b
}

// awaitedPayloads names the runs that wait for payloads, and the conditions that they lack. Runs that lack the same ones
// are named together.
func awaitedPayloads(s model.Status) (text string) {
	lacks := map[ids.Run][]string{}
	for _, waiting := range s.Conditions.Awaited {
		if !slices.Contains(lacks[waiting.Run], waiting.Name) {
			lacks[waiting.Run] = append(lacks[waiting.Run], waiting.Name)
		}
	}
	var order []string
	runs := map[string][]int{}
	for _, run := range slices.Sorted(maps.Keys(lacks)) {
		names := SomeOf(slices.Sorted(slices.Values(lacks[run])))
		if runs[names] = append(runs[names], int(run)); len(runs[names]) == 1 {
			order = append(order, names)
		}
	}
	for _, names := range order {
		format := "; runs %s wait for %s"
		if len(runs[names]) == 1 {
			format = "; run %s waits for %s"
		}
		text += fmt.Sprintf(format, SomeOf(ranges(runs[names])), names)
	}
	return text
}

// lasting is what stays in the headline after its alarm has been acknowledged.
func lasting(s model.Status) (text string) {
	if lost := s.DeadTimeEvents + s.IncompleteEvents; s.UnheardEvents > 0 {
		text += fmt.Sprintf("; run %d was cut short, and has lost about %s", s.Run.Number, Counted(lost+s.UnheardEvents, "event", "events"))
	} else if lost > 0 {
		text += fmt.Sprintf("; run %d has lost %s", s.Run.Number, Counted(lost, "event", "events"))
	}
	if s.OverflowEvents > 0 && stopping(s) { // until the stop, an alarm tells of them
		text += "; about " + Counted(s.OverflowEvents, "lost event is", "lost events are") + " not yet counted"
	}
	if s.MaskedEvents > 0 && s.Masked.Empty() {
		text += "; " + Counted(s.MaskedEvents, "event was", "events were") + " taken with boards masked"
	}
	if dropped := Total(s.PrescaledEvents); dropped > 0 {
		text += fmt.Sprintf("; prescales have dropped %s", Counted(dropped, "event", "events"))
	} else if len(s.UnexaminedEvents) > 0 {
		text += "; prescales have left events unexamined"
	}
	if !s.Masked.Empty() {
		text += "; " + Boards(slices.Collect(s.Masked.All())) + " masked"
	}
	if s.Storage.Gone > 0 {
		text += "; " + Counted(s.Storage.Gone, "segment was", "segments were") + " destroyed"
	}
	return text
}

func stopping(s model.Status) bool { return s.Run != nil && s.Run.Stop && !s.Run.Ended }

func calm(s model.Status) Banner {
	switch {
	case s.Run == nil || s.Run.Drained:
		return Banner{Headline: "No run in progress", Tone: Idle}
	case len(s.WaitsFor) > 0:
		return Banner{Headline: "Stopping, waits for " + SomeOf(s.WaitsFor), Tone: Warning}
	case stopping(s):
		return Banner{Headline: "Stopping", Tone: Good}
	case s.Run.Ended:
		return Banner{Headline: "Draining", Tone: Good}
	case !s.Rates.Known:
		return Banner{Headline: "Run in progress, rates not known yet", Tone: Idle}
	case slices.ContainsFunc(s.Alarms, func(a model.Alarm) bool { return a.Name == "no_collisions" }):
		return Banner{Headline: "Run in progress, no collisions arriving", Tone: Warning}
	case s.Rates.Input == 0:
		return Banner{Headline: "Run in progress", Tone: Idle}
	}
	taking := "Taking data, live time " + Percent(s.LiveTime.Now)
	if !s.Masked.Empty() { // live time counts masked events as whole, and the fill's recorded share does not
		return Banner{Headline: taking + ", but no event counts as recorded", Tone: Warning}
	}
	return Banner{Headline: taking, Tone: Good}
}

// at names the parties to the most severe of the alarms.
func at(alarms []model.Alarm) string {
	var parties []model.Party
	for _, a := range alarms {
		if a.Severity == alarms[0].Severity {
			parties = append(parties, a.Parties...)
		}
	}
	if len(parties) == 0 {
		return ""
	} else if parties[0].Kind == model.PartyOperator { // which is no place
		return " because of " + partyList(parties)
	}
	return " at " + partyList(parties)
}

// withoutNamedRoles leaves out each role whose own nodes are among the parties.
func withoutNamedRoles(parties []model.Party) []model.Party {
	return slices.DeleteFunc(slices.Clone(parties), func(role model.Party) bool {
		itsNode := func(n model.Party) bool { return n.Kind == model.PartyNode && strings.HasPrefix(n.Name, role.Name+"-") }
		return role.Kind == model.PartyRole && slices.ContainsFunc(parties, itsNode)
	})
}

// partyList names each party once, and the boards first, as ranges.
func partyList(parties []model.Party) string {
	var names []string
	var boards []int
	seen := map[model.Party]bool{}
	for _, p := range parties {
		if board, err := strconv.Atoi(p.Name); p.Kind == model.PartyBoard && err == nil {
			boards = append(boards, board)
		} else if !seen[p] {
			names, seen[p] = append(names, p.String()), true
		}
	}
	if slices.Sort(boards); len(boards) > 0 {
		names = slices.Insert(names, 0, Boards(slices.Compact(boards)))
	}
	return firstOf(names, 3)
}

// Message returns an alarm's message, with its totals, and with its parties if the message does not name them already.
func Message(a model.Alarm) string {
	text := a.Message
	if len(a.Parties) > 0 {
		name := a.Parties[0].Name
		if a.Parties[0].Kind == model.PartyBoard {
			name = partyList(a.Parties)
		}
		if !strings.Contains(text, name) {
			text += " (at fault: " + partyList(a.Parties) + ")"
		}
	}
	if a.Lost > 0 {
		text += ". In all " + Counted(a.Lost, "event is", "events are") + " lost"
	}
	if a.Unexamined > 0 {
		text += ". In all " + Counted(a.Unexamined, "is", "are") + " unexamined"
	}
	if a.Masked > 0 {
		text += ". In all " + Counted(a.Masked, "event was", "events were") + " judged without the masked boards"
	}
	return text
}
