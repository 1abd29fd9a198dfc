package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// position is the end of a raft log. The zero position is a log under which no
// leader was ever elected, or no log at all.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// compare orders logs as raft's elections do.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// state is what a member is doing, as far as a starting member can tell.
type state string

const (
	silent     state = ""           // it did not answer
	waiting    state = "waiting"    // it has started and takes no part yet
	damaged    state = "damaged"    // waiting, with a log or a database that is not sound
	leaderless state = "leaderless" // it votes, and knows of no leader
	led        state = "led"        // it leads or follows
	inviting   state = "inviting"   // it takes no part yet, and offers its state for a new founding
)

// report is a member's answer to one that is starting.
type report struct {
	State state    `json:"state"`
	Log   position `json:"log"` // when waiting or leaderless
	// Term is the latest in which the member has voted or stood for election, unless it is led.
	Term uint64 `json:"term,omitempty"`
	// Identity is nil if the member has no log, and has not yet joined a cluster.
	Identity *identity `json:"identity,omitempty"`
	age                // as of its last start
	// Shrinking means that the member is defragmenting its database, or is about to.
	Shrinking bool `json:"shrinking,omitempty"`
	// InQuorum is as in [Member.InQuorum].
	InQuorum bool `json:"in_quorum,omitempty"`
	// Address is that of the member's peer port, as its own site file has it.
	Address string `json:"address,omitempty"`
	// SlowestSync is the longest that the member's disk has lately taken for a write, or 0 if that is not known.
	SlowestSync time.Duration `json:"slowest_sync_ns,omitempty"`
	// Absent has a bit for each member that this one has found absent (absence.go).
	Absent uint `json:"absent,omitempty"`
}

// String is for logs.
func (r report) String() string {
	text := cmp.Or(string(r.State), "silent")
	if r.State == waiting || r.State == leaderless {
		text = fmt.Sprintf("%s@%d/%d", r.State, r.Log.Term, r.Log.Index)
	}
	if r.Identity != nil {
		text += fmt.Sprintf("#%016x", r.Identity.Cluster)
	}
	return text
}

// action is what a starting member does next.
type action string

const (
	copyState     action = "copying the state of a live quorum"
	useOwnDisk    action = "starting from its own disk"
	awaitAll      action = "waiting for a live quorum, or for all members to compare logs"
	awaitLeader   action = "waiting for the members with newer logs to elect a leader"
	awaitStores   action = "waiting for the other members, or for the stores to show that its log has every commit"
	awaitSeat     action = "taking no part, since another machine runs as this member; stop the one that was replaced"
	foundAfresh   action = "founded control afresh from its own log, with a majority of the members"
	followFounder action = "took the log of the member that founds control afresh"
	keepDisk      action = "keeping its disk, which is from another founding of control than the others have, until the stores " +
		"confirm their ledger; if this disk is the right one, put back the other members' too, and otherwise run `kestrel recover`"
)

// founding is the identity under which most members have a log. With no log anywhere it is any member's, or nil.
func founding(reports []report) (best *identity) {
	most := -1
	for _, r := range reports {
		if r.Identity == nil || r.State == damaged {
			continue
		}
		logs := 0
		for _, o := range reports {
			if o.Log != (position{}) && !r.Identity.differs(o.Identity) {
				logs++
			}
		}
		if logs > most {
			best, most = r.Identity, logs
		}
	}
	return best
}

// decide is the rejoin rule, for the member whose own report is reports[self].
//
// Any starting member may have lost entries that it acknowledged, so its vote
// could elect a leader that lacks committed entries. With a live quorum it copies
// that quorum's state first. Without one it needs every member's log: while a
// majority has kept its disks, the newest of them all holds every committed entry.
//
// Members that have the newest log may then vote. Those behind it are let in only
// as far as a majority needs them, so that they can never be a majority by
// themselves, and every election needs the vote of a member with the newest log.
// The rest wait for that leader, and copy. Logs of different foundings cannot be
// compared, so only those of one take part (see also era.go). If this rule leads
// nowhere, that of founder.go applies.
func decide(self int, reports []report) action {
	some := func(s state) bool {
		return slices.ContainsFunc(reports, func(r report) bool { return r.State == s })
	}
	if some(led) {
		return copyState
	}
	id, earlier := founding(reports), superseded(reports)
	if some(inviting) || outlived(id, reports) {
		return awaitLeader
	}
	if id.differs(reports[self].Identity) || earlier[self] {
		return keepDisk
	}
	reports = slices.Clone(reports)
	for i, r := range reports {
		if id.differs(r.Identity) || earlier[i] {
			reports[i] = report{State: damaged}
		}
	}
	newest := slices.MaxFunc(reports, func(a, b report) int { return a.Log.compare(b.Log) }).Log
	// An unreadable log may be the only trace of a cluster: never found a new one over it.
	if some(silent) || some(damaged) && newest == (position{}) {
		return awaitAll
	}
	voters := 0
	var behind []int
	for i, r := range reports {
		switch {
		case r.State == damaged:
		case r.State == leaderless || r.Log == newest:
			voters++
		default:
			behind = append(behind, i)
		}
	}
	slices.SortStableFunc(behind, func(a, b int) int { return reports[b].Log.compare(reports[a].Log) })
	needed := min(max(len(reports)/2+1-voters, 0), len(behind))
	if own := reports[self]; own.State == waiting && own.Log == newest || slices.Contains(behind[:needed], self) {
		return useOwnDisk
	}
	return awaitLeader
}
