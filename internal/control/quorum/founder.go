package quorum

// The rule in decide.go waits for every member. This file has the rule by which a majority goes on without the others.
//
// Such a majority cannot simply start raft again. A disk among them may be old, and have forgotten entries or votes that a
// silent member still counts on. Raft would then give two entries the same term and index, and would never notice. So the
// majority *refounds* control: it begins a new raft cluster, whose messages no member of the old one accepts. The member with
// the newest log is the *founder*. The stores must first vouch that its log has every commit that they know of. The others
// copy that log before they vote, so an old disk never votes. journal/control-with-a-majority.md has the reasoning.

import (
	"cmp"
	"maps"
	"slices"
)

// termsSkipped is how far a new founding's terms begin above the latest that is known. Its logs thus compare as newer than any of the
// founding before, even if old disks have forgotten some elections.
const termsSkipped = 1 << 16

// related reports whether two identities are the same, or are linked by refoundings. Only then can their logs be compared.
func (id *identity) related(other *identity) bool {
	return id != nil && other != nil && len(id.Members) > 0 && maps.Equal(id.Members, other.Members)
}

// mayFollow reports whether a member may give up its own state for a founder's. This is raft's rule for a vote. So if the
// members that follow have sound disks, the founder has every entry that was ever committed.
func (r report) mayFollow(founder report) bool {
	return r.State != silent && r.Term < founder.Term+termsSkipped &&
		(r.Log == position{} || r.Identity.related(founder.Identity) && r.Log.compare(founder.Log) <= 0)
}

// logUnknown reports whether the member may have a log that is newer than any which the others can see.
func (r report) logUnknown() bool { return r.State == silent || r.State == damaged }

// latestTerm is the latest in which any member has voted. It need not be the founder's: members that were stopped just
// after a refounding have its term, and still the log from before it.
func latestTerm(reports []report) uint64 {
	return slices.MaxFunc(reports, func(a, b report) int { return cmp.Compare(a.Term, b.Term) }).Term
}

func firstIn(s state, reports []report) int {
	return slices.IndexFunc(reports, func(r report) bool { return r.State == s })
}

// founder returns the member that is to refound control if the reports stay as they are, or -1 if there is none.
func founder(reports []report) int {
	newest := 0
	for i, r := range reports {
		if r.State == led || r.State == inviting {
			return -1
		} else if r.Log.compare(reports[newest].Log) > 0 {
			newest = i
		}
	}
	best, followers, divided, voters := reports[newest], 0, false, map[uint64]int{}
	best.Term = latestTerm(reports)
	for _, r := range reports {
		if r.mayFollow(best) {
			followers++
		}
		divided = divided || r.logUnknown() || r.Identity.related(best.Identity) && r.Identity.differs(best.Identity)
		if r.State != leaderless || r.Identity == nil {
			continue
		}
		if voters[r.Identity.Cluster]++; voters[r.Identity.Cluster] > len(reports)/2 {
			return -1 // they can elect a leader as they are
		}
	}
	if best.Log == (position{}) || followers <= len(reports)/2 || !divided {
		return -1
	}
	return newest
}

// inviter returns the founder that a member is to follow, or -1 if there is none.
func inviter(self int, reports []report) int {
	if firstIn(led, reports) >= 0 {
		return -1
	}
	return slices.IndexFunc(reports, func(r report) bool { return r.State == inviting && reports[self].mayFollow(r) })
}

// outlived reports whether some member has gone on from a founding, and has a newer log than any that is left in it.
func outlived(id *identity, reports []report) bool {
	var inside, outside position
	for _, r := range reports {
		if !id.differs(r.Identity) {
			inside = slices.MaxFunc([]position{inside, r.Log}, position.compare)
		} else if id.related(r.Identity) {
			outside = slices.MaxFunc([]position{outside, r.Log}, position.compare)
		}
	}
	return outside.compare(inside) > 0
}
