package model

// ForRunControl is the run as the list of runs shows it to users' programs. They wait for `ended` before they start the next
// fill, so a run that awaits its feeders has that key set.
func (r RunInfo) ForRunControl() RunInfo {
	r.Ended = r.Ended || r.AwaitsFeeders
	return r
}

// Exact undoes ForRunControl. Ended then means again that the run's blocks are all known.
func (r RunInfo) Exact() RunInfo {
	r.Ended = r.Ended && !r.AwaitsFeeders
	return r
}
