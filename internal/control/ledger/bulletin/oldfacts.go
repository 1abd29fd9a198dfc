package bulletin

// Up to site version 2, a fact's subject was stored only in its sentence. This file converts such entries as they are
// loaded, and is the only code that reads a sentence. Its patterns describe stored data, so they never change.
//
// A site at version 2 may go back to a program that knows nothing else. So for as long as this program speaks that
// version, the sentences that it writes must fit these patterns too.

import (
	"fmt"
	"math"
	"regexp"
	"strconv"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

var (
	runPattern     = regexp.MustCompile(`run (\d+)`)
	blocksPattern  = regexp.MustCompile(`from its block (\d+) up to block (\d+)$`)
	onwardPattern  = regexp.MustCompile(`from its block (\d+) on$`)
	numbersPattern = regexp.MustCompile(`^if any run had a number from (\d+) to (\d+),`)
)

// oldSubject returns the subject of an entry that was stored without one, or zero if the entry is no fact.
func oldSubject(c model.Change) (about timeline.Subject) {
	numbers := func(pattern *regexp.Regexp) (first, second uint64) {
		var found [2]uint64
		if match := pattern.FindStringSubmatch(c.Detail); match != nil {
			for i, digits := range match[1:] {
				found[i], _ = strconv.ParseUint(digits, 10, 64) // the ledger printed it from such a number
			}
		}
		return found[0], found[1]
	}
	switch c.Action {
	case AdmitAction, RunFoundAction, RunLostAction, LostFilesAction, RunAwaitedAction, FreeAction, HoldAction, HoldEndAction, LostDecisionsAction,
		LostOutcomesAction, LostFreeingAction:
	default:
		return timeline.Subject{}
	}
	run, _ := numbers(runPattern)
	about.Run = ids.Run(run)
	if about.Blocks.First, about.Blocks.End = numbers(blocksPattern); c.Action == HoldAction && about.Blocks.Empty() {
		about.Blocks.End = math.MaxUint64
	} else if c.Action == LostOutcomesAction && about.Blocks.Empty() {
		first, _ := numbers(onwardPattern)
		about.Blocks = ids.Range{First: first, End: math.MaxUint64}
	}
	if first, last := numbers(numbersPattern); last > 0 {
		about.Numbers = ids.Range{First: first, End: last + 1}
	}
	return about
}

// LastRunOfVersionOne returns the newest run that a site had when it left site version 1, or 0 if it never had that version.
// Released programs wrote that entry too, so its words cannot change.
func LastRunOfVersionOne(history []model.Change) ids.Run {
	for _, change := range history {
		var version int
		if change.Action != "upgrade finish" {
			continue
		} else if _, err := fmt.Sscanf(change.Detail, "site version %d", &version); err == nil && version == 2 {
			return change.Run
		}
	}
	return 0
}
