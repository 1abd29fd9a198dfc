package monitor

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

const lineHot, lineFellSilent, boardsMasked = "line_hot", "line_fell_silent", "boards_masked"

// lineAlarms names the lines that are hot or dead, and the masks and menus that keep lines from selecting.
func lineAlarms(o *observation) {
	if !o.running() {
		return
	}
	hot, dead := model.Alarm{Name: lineHot, Severity: model.Warning}, model.Alarm{Name: "line_dead", Severity: model.Warning}
	var hotRates, deadNames []string
	for _, l := range o.lines {
		party := model.Party{Kind: model.PartyLine, Name: l.Name}
		switch l.State {
		case model.LineHot:
			hot.Parties, hot.Size = append(hot.Parties, party), hot.Size+l.Passed
			if l.Passed == 0 { // nothing is being judged
				hotRates = append(hotRates, l.Name)
				continue
			}
			why := "usually " + view.Rate(l.Usual)
			if l.Usual == 0 || l.Passed < 2*l.Usual {
				why = view.Percent(share(l.Passed, o.Rates.Built)) + " of all events"
			}
			hotRates = append(hotRates, fmt.Sprintf("%s at %s (%s)", l.Name, view.Rate(l.Passed), why))
		case model.LineDead:
			if o.Run.Stop && o.Rates.Input == 0 { // no line selects anything once the beam has ended
				continue
			}
			text := fmt.Sprintf("%s (usually %s)", l.Name, view.Rate(l.Usual*share(o.Rates.Input, o.Rates.Built))) // scaled to the input, so it is not inflated while the farm catches up
			if l.DeadAt == 2 {
				text = l.Name + " (at stage two)"
			} else if l.NeverPassed {
				text = l.Name + " (never yet)"
			} else if o.Rates.Input == 0 || o.Rates.Built == 0 { // there is nothing to scale its usual rate to
				text = l.Name
			}
			// A line that has never passed may be a search that has found nothing.
			dead.Parties, dead.Losing, deadNames = append(dead.Parties, party), dead.Losing || !l.NeverPassed, append(deadNames, text)
		}
	}
	barren := o.barren()
	if !o.Masked.Empty() {
		o.maskAlarm(deadNames, dead.Losing, barren)
	} else if barren != "" {
		o.raise(model.Alarm{
			Name: "menu_saves_nothing", Severity: model.Warning, Losing: true, Parties: first(boardParties(o.stuckBoards), model.Parties(model.PartyMenu, o.Menu)),
			Message: "Under menu " + o.MenuName + ", " + barren,
			Action:  "Check it with `kestrel menu try`, or go back to an earlier one with `kestrel menu switch`.",
		})
	}
	if len(deadNames) > 0 {
		dead.Size = float64(len(deadNames))
		dead.Message = "Dead lines select nothing: " + someOf(deadNames)
		dead.Action = "Look at the boards that they read, and at the last change of menu with `kestrel menu diff`. If it is meant, use `kestrel menu off LINE`."
		dead.Parties = first(boardParties(o.stuckBoards), dead.Parties)
		o.raise(dead)
	}
	o.fellSilentAlarm()
	if len(hotRates) > 0 {
		hot.Message = "Hot lines pass too many events: " + someOf(hotRates)
		hot.Action = "They fill the buffer. Look for a noisy board, and at the last change of menu. If it is meant, acknowledge this, and the next run takes it as usual."
		o.raise(hot)
	}
}

// fellSilentAlarm is critical without claiming a loss, so the banner says that data is at risk.
func (o *observation) fellSilentAlarm() {
	var names []string
	for _, l := range o.lines {
		if l.FellSilent {
			names = append(names, l.Name)
		}
	}
	if len(names) == 0 || o.Run.Stop && o.Rates.Input == 0 {
		return
	}
	o.raise(model.Alarm{
		Name: lineFellSilent, Severity: model.Critical, Size: float64(len(names)), Parties: first(boardParties(o.stuckBoards), model.Parties(model.PartyLine, names...)),
		Message: "Lines that passed over a tenth of all events now select nothing, so either they have died or that was noise: " + someOf(names),
		Action:  "Look at the boards that they read, and at the last change of menu. If it was noise, acknowledge this, and the next run takes their silence as usual.",
	})
}

func boardParties(boards []int) []model.Party { return model.Parties(model.PartyBoard, boards...) }

// barren says which stage keeps nothing at all, if one does.
func (o *observation) barren() string {
	stage, events := "one has passed", o.barrenOne
	if events == 0 {
		stage, events = "two has saved", o.barrenTwo
	}
	if events == 0 {
		return ""
	}
	return fmt.Sprintf("stage %s none of its last %s events", stage, view.Count(uint64(events)))
}

// maskAlarm is raised for as long as boards are masked, and names the lines that are dead meanwhile.
func (o *observation) maskAlarm(dead []string, losing bool, barren string) {
	boards := slices.Collect(o.Masked.All())
	alarm := model.Alarm{
		Name: boardsMasked, Severity: model.Warning, Size: float64(len(dead)), Parties: boardParties(boards), Losing: losing || barren != "",
		Message: "Events are saved without the masked " + view.Boards(boards),
		Action:  "Lines that need those boards select less, or nothing. Once they are repaired, use `kestrel board unmask`.",
	}
	if own := o.AutoMask.Masked; own == o.Masked {
		alarm.Action = "Lines that need those boards select less, or nothing. Repair them, and auto_mask puts them back."
	} else if !own.Empty() {
		alarm.Action += " auto_mask puts back " + view.Boards(slices.Collect(own.All())) + " by itself."
	}
	if len(dead) > 0 {
		alarm.Message += ", and these lines are dead: " + someOf(dead)
	}
	if barren != "" {
		alarm.Message += "; " + barren
	}
	o.raise(alarm)
}
