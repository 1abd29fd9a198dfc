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
