package parcel

import "valmont.example/kestrel/internal/ids"

// Winners restricts each sheet of one segment to the IDs on which it counts,
// and returns them in the same order. Those in lost, by run, count on none. Of
// several verdicts on an ID, the first that is not weak counts, or else the first.
func Winners(sheets []Sheet, lost map[uint32]ids.Set) []Sheet {
	out := make([]Sheet, len(sheets))
	taken := make(map[uint32]ids.Set)
	for _, weak := range []bool{false, true} {
		for i := range sheets {
			s := &sheets[i]
			if s.Weak != weak {
				continue
			}
			all, before := s.IDs(), taken[s.Run]
			won := all.Minus(before).Minus(lost[s.Run])
			if out[i] = *s; won.Len() < all.Len() {
				out[i] = s.Restrict(won)
			}
			before.AddSet(won)
			taken[s.Run] = before
		}
	}
	return out
}
