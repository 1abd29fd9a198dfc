package monitor

import (
	"time"

	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// FillsShown is how many fills a status describes.
const FillsShown = 3

// Snapshot is a copy of what control knows at one moment. It shares nothing that control will change.
type Snapshot struct {
	Status  model.Status // only the parts that come from the ledger
	Members []Member
	// Runs has the runs that the monitor asked for, and the newest run, oldest first.
	Runs []model.RunInfo
	// FillRuns has all the runs of the last FillsShown fills, fill by fill and oldest first.
	FillRuns []model.RunInfo
	InForce  model.Menu // zero if no menu is in force
	// MenuWarning says where the menu in force may not mean what its author wrote, if anywhere.
	MenuWarning string
	Failing     []Failing
	Trouble     Trouble
	// LateRun is a run that control has lately opened for IDs past the end of a fill, or nil.
	LateRun *model.RunInfo
	// LostRunNews is what the history has lately said of runs that a recovery went on without.
	LostRunNews []string
	// Stale says how the ledger is known to be older than the stores, if it is.
	Stale string
	// Contradiction says which of its invariants the ledger violated when it was loaded, if any.
	Contradiction string
	// Foreign names the stores that hold another ledger's data.
	Foreign []string
	Misfits []Misfit
	// Unchecked says why control cannot yet tell whether its ledger is current, and UncheckedAction what to do about that.
	Unchecked, UncheckedAction string
}

// Member is a node that the ledger knows.
type Member struct {
	// Entry is a readout as control's site file has it. Node has the address of the spare, if one holds its place.
	Entry    site.Node
	Node     site.Node
	Standing model.Standing
	Drain    model.Drain
	Segments int      // how many it holds, if it is a store
	Spares   []string // the addresses of the spares that stand by, if it is a readout
}

// Misfit is a running node that is not what control takes it for.
type Misfit struct{ Name, Cause string }

// Trouble is the last stage-two task that kept failing.
type Trouble struct {
	Time   time.Time
	Node   string
	Reason string
}

// Failing is an algorithm that keeps crashing or hanging, with the lines that it costs.
type Failing struct {
	failures.Failing
	Lines   []string
	InForce bool // whether its menu is the one in force
}
