package event

import "valmont.example/kestrel/internal/util/prefetch"

// Prefetch starts to load the fragments of boards first to last from memory, and does not wait for
// them. It changes nothing but speed. Boards that the event lacks are passed over.
func (e *Event) Prefetch(first, last int) {
	// Fragments' lengths are not in cache either, so they are guessed from the distances between offsets.
	const usualBytes, mostBytes = 256, 2048
	if first, last = max(first, 0), min(last, len(e.Offsets)-1); first > last {
		return
	}
	from, to := e.Offsets[first], e.Offsets[last]
	if uint64(to-from) > uint64(last-first)*mostBytes || to < from { // not neighbours in Data
		if e.Offsets[first+1]-from > mostBytes && to-e.Offsets[last-1] > mostBytes { // probably each is from another readout
			prefetch.Each(e.Memory(), e.Offsets[first:last+1])
			return
		}
		middle := (first + last) / 2
		e.Prefetch(first, middle)
		e.Prefetch(middle+1, last)
		return
	}
	end := int(to) + usualBytes
	if last+1 < len(e.Offsets) && e.Offsets[last+1]-to <= mostBytes {
		end = int(e.Offsets[last+1])
	}
	if end = min(end, len(e.Memory())); int(from) < end {
		prefetch.Slice(e.Memory()[from:end])
	}
}
