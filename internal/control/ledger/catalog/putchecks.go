package catalog

// Storing a release or payload again is the remedy for its loss, so a put must not succeed on the ledger's records alone.
// The stores read each segment that they are recorded to have, and the put sends those that two racks cannot vouch for.

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/userapi"
)

// putAbandonedAfter is how long a check is remembered without a call.
const putAbandonedAfter = time.Minute

// putCheck has the copies that the stores have written or read in full since a put began.
type putCheck struct {
	began, called time.Time
	verifiedOn    map[segment.ID][]*tracker.Store
}

// CheckPut must be called before PutRelease or StorePayload. Its receipt lists the segments that the caller has to send
// first. It returns ErrAgain while the stores are reading their copies.
func (rs *Releases) CheckPut(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	rs.Now = now
	if err := rs.answers.RefuseUnsafeChange(); err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	check, reading := rs.segments.putCheckOf(hash, segments), false
	receipt := rs.receiptWhere(segments, func(s *tracker.Segment) bool {
		vouches := func(c tracker.Copy) bool { return c.Verified() && slices.Contains(check.verifiedOn[s.ID], c.Store) }
		if s.OnTwoRacks(vouches) {
			return true
		}
		for _, c := range s.Copies {
			if c.Lasting() && !vouches(c) {
				c.Store.AskToVerify(s.ID)
				reading = true
			}
		}
		return false
	})
	if reading && now.Sub(check.began) < userapi.PutPatience {
		return userapi.ReleaseReceipt{}, ErrAgain
	}
	if len(receipt.Missing) == 0 {
		delete(rs.segments.putChecks, hash)
	}
	return receipt, nil
}

// putCheckOf returns the check of the put that is under way for a hash, or begins one.
func (sg *Segments) putCheckOf(hash string, segments []segment.ID) *putCheck {
	maps.DeleteFunc(sg.putChecks, func(_ string, c *putCheck) bool { return sg.Now.Sub(c.called) > putAbandonedAfter })
	if sg.putChecks == nil {
		sg.putChecks = map[string]*putCheck{}
	}
	check := sg.putChecks[hash]
	if check == nil {
		check = &putCheck{began: sg.Now, verifiedOn: map[segment.ID][]*tracker.Store{}}
		sg.putChecks[hash] = check
	}
	for _, id := range segments {
		if _, listed := check.verifiedOn[id]; !listed {
			check.verifiedOn[id] = nil
		}
	}
	check.called = sg.Now
	return check
}

// NoteVerified tells the puts under way that a store has just written or read a segment.
func (sg *Segments) NoteVerified(st *tracker.Store, id segment.ID) {
	for _, check := range sg.putChecks {
		if stores, wanted := check.verifiedOn[id]; wanted && !slices.Contains(stores, st) {
			check.verifiedOn[id] = append(stores, st)
		}
	}
}
