package ledger

// Storing a release or payload again is the remedy for its loss, so a put must not succeed on the ledger's records alone.
// The stores read each segment that they are recorded to have, and the put sends those that two racks cannot vouch for.

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// putAbandonedAfter is how long a check is remembered without a call.
const putAbandonedAfter = time.Minute

// putCheck has the copies that the stores have written or read in full since a put began.
type putCheck struct {
	began, called time.Time
	verifiedOn    map[segment.ID][]*store
}

// CheckPut must be called before PutRelease or StorePayload. Its receipt lists the segments that the caller has to send
// first. It returns ErrAgain while the stores are reading their copies.
func (rs *releases) CheckPut(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	rs.now = now
	if err := rs.answers.refuseUnsafeChange(); err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	check, reading := rs.segments.putCheckOf(hash, segments), false
	receipt := rs.receiptWhere(segments, func(s *seg) bool {
		vouches := func(c replica) bool { return c.verified() && slices.Contains(check.verifiedOn[s.id], c.store) }
		if s.onTwoRacks(vouches) {
			return true
		}
		for _, c := range s.copies {
			if c.lasting() && !vouches(c) {
				c.store.askToVerify(s.id)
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
func (sg *segments) putCheckOf(hash string, segments []segment.ID) *putCheck {
	maps.DeleteFunc(sg.putChecks, func(_ string, c *putCheck) bool { return sg.now.Sub(c.called) > putAbandonedAfter })
	if sg.putChecks == nil {
		sg.putChecks = map[string]*putCheck{}
	}
	check := sg.putChecks[hash]
	if check == nil {
		check = &putCheck{began: sg.now, verifiedOn: map[segment.ID][]*store{}}
		sg.putChecks[hash] = check
	}
	for _, id := range segments {
		if _, listed := check.verifiedOn[id]; !listed {
			check.verifiedOn[id] = nil
		}
	}
	check.called = sg.now
	return check
}

// noteVerified tells the puts under way that a store has just written or read a segment.
func (sg *segments) noteVerified(st *store, id segment.ID) {
	for _, check := range sg.putChecks {
		if stores, wanted := check.verifiedOn[id]; wanted && !slices.Contains(stores, st) {
			check.verifiedOn[id] = append(stores, st)
		}
	}
}

// askToVerify has a store read its copy of a segment, unless it is busy. It then offers the copy, or reports the damage.
func (st *store) askToVerify(id segment.ID) {
	asked := slices.ContainsFunc(st.keptCopies, func(o model.CopyOrder) bool { return o.Segment == id })
	if st.begun && !asked && len(st.keptCopies) < copiesPerStore {
		st.keptCopies = append(st.keptCopies, model.CopyOrder{Segment: id})
	}
}
