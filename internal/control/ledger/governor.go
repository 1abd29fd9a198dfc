package ledger

// Governor is empty: the dispatcher chooses the prescale level.
type Governor struct{}

func (l *Ledger) govern() { _ = l.governor }
