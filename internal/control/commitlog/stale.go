package commitlog

// Control's disks may be old or empty. This file has the rule by which a new leader rules out that a later ledger exists.

import "valmont.example/kestrel/internal/proto/mirrorwire"

// Witness is what a leader knows of one store, and what that store has said of its mirror.
type Witness struct {
	Store, Rack int

	// These fields come from the ledger's records.
	Present        bool // it is neither retired nor written off
	WrittenOff     bool
	Emptied        bool // it is retired, and holds nothing that is needed
	RecordedSilent bool
	NeverCalled    bool

	// These fields are what this leader has seen for itself.
	Live      bool // it has called lately, or has not had time to call yet
	Answered  bool
	Restarted bool // it has answered from another process than the ledger last knew
	Mirror    mirrorwire.Report
	// StillBlank means that it has answered from the very disk that the ledger has on record as having no mirror. If
	// that disk is blank, it has lost nothing.
	StillBlank bool
}

func (w Witness) blank() bool { return w.Mirror.Mark.Era == 0 && w.Mirror.Copy.Era == 0 }

// vouchingRacks counts the racks with a store that the ledger counted on to the last, and that knows of no later commit.
func vouchingRacks(witnesses []Witness) int {
	racks := map[int]bool{}
	for _, w := range witnesses {
		if w.Present && w.Answered && !w.RecordedSilent && !w.blank() {
			racks[w.Rack] = true
		}
	}
	return len(racks)
}

// Unheard lists the stores that must answer before the ledger counts as current. If it cannot be ruled out that a later
// safe commit was made, it also lists the blank stores, which may have had that commit: those that answer with no trace
// of a ledger, and those that have just been written off. Waiting for them would not help.
//
// Any later safe commit is in two racks, so one rack may be silent or may have lost its disks. A store that the ledger
// has recorded as silent is still given time to call, since it may have returned after the backup that this ledger came
// from. If a store has restarted, it may have an old disk, so all the others are given time to answer. On a new site
// all stores must answer, because a new site looks just like a used one whose only mirror is silent.
//
// An entry of the site file at which no store has ever run counts as one that is recorded as silent. If a store answers
// there with a blank disk, that disk is new and not lost, provided that two racks vouch for the ledger. Otherwise the
// ledger may be a backup from before that store's first start.
//
// A mirror may be of any age, so for a ledger that comes from one, no record of silence excuses a store.
func (l *Log) Unheard(witnesses []Witness, fromMirror bool) (missing, blank []int) {
	doubtful, restarted, mayCall := map[int]bool{}, false, false
	vouched := vouchingRacks(witnesses) >= 2
	for _, w := range witnesses {
		unused := w.NeverCalled && l.At.Era != 0 && !l.New && !fromMirror
		switch {
		case w.WrittenOff && !w.RecordedSilent: // written off since the last leader that was current
			blank, doubtful[w.Rack] = append(blank, w.Store), true
		case w.WrittenOff || w.Emptied:
		case w.Answered:
			restarted = restarted || w.Restarted
			if w.blank() && !w.StillBlank && (!unused || !vouched) && (l.At.Era != 0 || l.New) {
				blank, doubtful[w.Rack] = append(blank, w.Store), true
			}
		case unused && !w.Live:
		case !w.RecordedSilent || w.Live || fromMirror:
			missing, doubtful[w.Rack], mayCall = append(missing, w.Store), true, mayCall || w.Live
		}
	}
	switch {
	case len(doubtful) > 1:
		return missing, blank
	case (restarted || l.New) && mayCall:
		return missing, nil
	}
	return nil, nil
}
