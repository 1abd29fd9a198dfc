package ids

// Fill is the number of a fill, which is one continuous period of beam. Event IDs and beam time count from the start of
// a fill. Nodes know only fills, so fragments, sheets, segments and the messages between nodes all carry this number.
//
// A fill takes the number of its first run. If fill 3 is divided into runs 3, 4 and 5, the next fill is number 6.
type Fill uint32

// Run is the number of a run, which is a range of one fill's blocks. Users name runs, and only the ledger knows which
// fill a run belongs to. Converting a Run to a Fill is therefore right only for the first run of a fill.
type Run uint32

// FirstRun returns the number of the run with which the fill began.
func (f Fill) FirstRun() Run { return Run(f) }
