package follower

import "valmont.example/kestrel/internal/format/ids"

// NoteOutage records that all of the readout's feeders were away for a part of a block.
func (f *Follower) NoteOutage(number ids.Fill, block uint64, lostIDs bool) {
	if fill := f.state.fill(number); fill == nil || fill.Outages.Away.Has(block) && (lostIDs || fill.Outages.Uncounted.Has(block)) {
		return
	}
	f.edit(number, func(fill *Fill) {
		o := &fill.Outages
		o.Away, o.Uncounted = o.Away.Clone(), o.Uncounted.Clone()
		if o.Away.Add(ids.One(block)); !lostIDs {
			o.Uncounted.Add(ids.One(block))
		}
	})
}

// OutagesSaved reports whether a restart would find each of a fill's outages that no lost ID shows.
func (f *Follower) OutagesSaved(number ids.Fill) bool {
	fill, synced := f.state.fill(number), f.synced.fill(number)
	if fill == nil || len(fill.Outages.Uncounted) == 0 {
		return true
	}
	return synced != nil && len(fill.Outages.Uncounted.Minus(synced.Outages.Uncounted)) == 0
}
