package follower

import "valmont.example/kestrel/internal/format/ids"

// Resumable reports whether a fill has been ended here by its feeders alone, and the site has built later events.
func (f *Follower) Resumable(number ids.Fill) bool {
	fill := f.state.fill(number)
	if fill == nil || !f.unstopped(fill) {
		return false
	}
	own, _ := f.Buffers.Progress(number, 0, 1)
	return own.Ended && own.Released.Span().End > own.NextID
}

func (f *Follower) unstopped(fill *Fill) bool {
	return fill.StopBlock == 0 && !fill.Stop && !fill.Abandoned && !f.state.Orders.Epoch().Over(fill.Number)
}

// Resume takes back the end of a fill that is Resumable, and reports whether it did.
func (f *Follower) Resume(number ids.Fill) bool {
	if !f.Resumable(number) {
		return false
	}
	f.Buffers.Reopen(number)
	f.edit(number, func(fill *Fill) { fill.End, fill.Lacked = nil, nil })
	return true
}
