package view

import (
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/proto/api"
)

// Banner answers the shifter's first questions: is data being lost, how much, and where?
type Banner struct {
	Headline string `json:"headline"`
	Detail   string `json:"detail,omitempty"`
	Tone     Tone   `json:"tone"`
}

// BannerOf follows the live time and the alarms. An acknowledged warning no longer
// colours it; a loss or a critical alarm always does.
func BannerOf(s api.Status) Banner {
	alarms := func(want func(api.Alarm) bool) []api.Alarm {
		return slices.DeleteFunc(slices.Clone(s.Alarms), func(a api.Alarm) bool { return !want(a) })
	}
	if losing := alarms(func(a api.Alarm) bool { return a.Losing }); len(losing) > 0 {
		b := Banner{"Data is being lost" + at(losing), losing[0].Message, Tone(s.Alarms[0].Severity)}
		if s.Rates.DeadTime+s.Rates.Incomplete > 0 {
			b.Headline += ": live time " + Percent(s.LiveTime.Now)
		}
		return b
	}
	if s.Storage.Gone > 0 {
		return Banner{"Data has been lost", s.Storage.Loss(), Critical}
	}
	if critical := alarms(func(a api.Alarm) bool { return a.Severity == api.Critical }); len(critical) > 0 {
		return Banner{"Data is at risk" + at(critical), critical[0].Message, Critical}
	}
	b := calm(s)
	if s.DeadTimeEvents+s.IncompleteEvents > 0 {
		b.Headline += fmt.Sprintf("; run %d has lost %s events", s.Run.Number, Count(s.DeadTimeEvents+s.IncompleteEvents))
	}
	if unseen := alarms(func(a api.Alarm) bool { return a.AcknowledgedBy == "" }); len(unseen) > 0 {
		b.Detail, b.Tone = Message(unseen[0]), Warning
	}
	return b
}

func calm(s api.Status) Banner {
	switch {
	case s.Run == nil || s.Run.Drained:
		return Banner{Headline: "No run in progress", Tone: Idle}
	case s.Run.Ended:
		return Banner{Headline: "Draining", Tone: Good}
	case !s.Rates.Known:
		return Banner{Headline: "Run in progress, rates not known yet", Tone: Idle}
	case slices.ContainsFunc(s.Alarms, func(a api.Alarm) bool { return a.Name == "no_collisions" }):
		return Banner{Headline: "Run in progress, no collisions arriving", Tone: Warning}
	case s.Rates.Input == 0:
		return Banner{Headline: "Run in progress", Tone: Idle}
	}
	return Banner{Headline: "Taking data, live time " + Percent(s.LiveTime.Now), Tone: Good}
}

// at names the parties to the most severe of the alarms.
func at(alarms []api.Alarm) string {
	var parties []api.Party
	for _, a := range alarms {
		if a.Severity == alarms[0].Severity {
			parties = append(parties, a.Parties...)
		}
	}
	if len(parties) == 0 {
		return ""
	}
	return " at " + partyList(parties)
}

func partyList(parties []api.Party) string {
	const shown = 3
	var names []string
	seen := map[api.Party]bool{}
	for _, p := range parties {
		if !seen[p] {
			names, seen[p] = append(names, p.String()), true
		}
	}
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}

// Message is an alarm's own, with its parties if it does not name them.
func Message(a api.Alarm) string {
	if len(a.Parties) == 0 || a.Parties[0].Kind != api.PartyBoard && strings.Contains(a.Message, a.Parties[0].Name) ||
		strings.Contains(strings.ToLower(a.Message), a.Parties[0].String()) {
		return a.Message
	}
	return a.Message + " (at fault: " + partyList(a.Parties) + ")"
}
