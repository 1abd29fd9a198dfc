package membership

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// maxAddresses bounds each list in a place's record. The oldest address is forgotten first.
const maxAddresses = 64

// recablingTakes is the least time in which a person could notice a silent readout and move its cables to a spare.
const recablingTakes = 30 * time.Second

// Place records which machine serves one readout's boards. Control cannot see where the boards' cables lead, so it
// never infers the holder from the order in which machines boot. It follows only this record,
// and the record changes only as CheckClaim allows or an operator commands.
type Place struct {
	// Holder is the machine that was last given the place. It is zero until the readout's first heartbeat.
	Holder site.Node `json:"holder,omitzero"`
	// OnSpare means that Holder was not at the address which control's site file gives the readout.
	OnSpare bool `json:"on_spare,omitempty"`
	// Generation counts the holders so far. A machine that gets the place back counts again.
	Generation uint64 `json:"generation,omitempty"`
	// Former has the addresses of the earlier holders, oldest first. It never has the address of Holder.
	Former []string `json:"former,omitempty"`
	// BorrowedAt is when Holder took the place as a spare that stood by. Nobody has said that such a spare has the boards'
	// cables, so it only borrows the place. The field is zero for any other holder, and is cleared once the spare has had a
	// fragment or a TCP feeder, or an operator has confirmed it.
	BorrowedAt time.Time `json:"borrowed_at,omitzero"`
	borrowed   time.Time // BorrowedAt on the monotonic clock, if this leader lent the place
	// OnTrial means that Holder has borrowed the place back from another borrower, since neither is known to have the cables.
	OnTrial bool `json:"on_trial,omitempty"`
	// Standbys has the addresses of the spares that have stood by, oldest first. Such a spare only borrows the place even
	// after it has restarted, since it may simply have booted before the holder.
	Standbys []string `json:"standbys,omitempty"`
	// AfterFill is the last fill that had ended when Holder got the place back from another machine, or 0. What it has of
	// such a fill past the end, it took without the place.
	AfterFill ids.Fill `json:"after_run,omitempty"`
	// Left is the backlog that an earlier holder had when it lost the place, or zero.
	Left model.LeftBacklog `json:"left,omitzero"`
}

// At returns where builders are to find the readout. listed is its entry in control's site file. An edit of that file
// takes effect at once, unless a spare holds the place.
func (p Place) At(listed site.Node) site.Node {
	if p.OnSpare {
		return p.Holder
	}
	return listed
}

// WasHeldBy reports whether a machine has held the place, and has lost it since.
func (p Place) WasHeldBy(machine site.Node) bool {
	return slices.Contains(p.Former, machine.DataAddr())
}

// Give makes a machine the holder, and reports whether the record has changed.
func (p *Place) Give(to, listed site.Node) (changed bool) {
	onSpare := !to.SameAddress(listed)
	if p.Holder.SameAddress(to) {
		changed, p.OnSpare = p.OnSpare != onSpare, onSpare
		return changed
	}
	former := slices.DeleteFunc(slices.Clone(p.Former), func(address string) bool { return address == to.DataAddr() })
	if p.Generation > 0 {
		former = append(former, p.Holder.DataAddr())
	} else if onSpare { // the listed machine had the place, though this ledger has never heard it
		former = append(former, listed.DataAddr())
	}
	*p = Place{Holder: to, OnSpare: onSpare, Generation: p.Generation + 1, Former: newest(former), Standbys: p.Standbys, Left: p.Left}
	if p.Left.At.SameAddress(to) {
		p.Left = model.LeftBacklog{}
	}
	return true
}

// MarkBorrowed records that the new holder only borrows the place. If the holder before it had only borrowed the place too,
// the first lender stays last in Former, and so can get the place back.
func (p *Place) MarkBorrowed(at time.Time, before Place) {
	if last := len(p.Former) - 1; before.WasHeldBy(p.Holder) {
		p.OnTrial = true
	} else if !before.BorrowedAt.IsZero() && last > 0 {
		p.Former[last-1], p.Former[last] = p.Former[last], p.Former[last-1]
	}
	p.BorrowedAt, p.borrowed = at.UTC(), at
}

// Borrowed is BorrowedAt in a form that no step of the wall clock can put in the future, for a leader that began at some time.
func (p Place) Borrowed(leaderBegan time.Time) time.Time {
	switch {
	case p.BorrowedAt.IsZero():
		return time.Time{}
	case p.borrowed.IsZero():
		return leaderBegan.Add(min(p.BorrowedAt.Sub(leaderBegan), 0))
	}
	return p.borrowed
}

// HasStoodBy reports whether a machine is recorded as a spare that has stood by.
func (p Place) HasStoodBy(machine site.Node) bool {
	return slices.Contains(p.Standbys, machine.DataAddr())
}

// NoteStandby records that a spare stands by, and reports whether the record has changed.
func (p *Place) NoteStandby(spare site.Node) (changed bool) {
	if p.HasStoodBy(spare) {
		return false
	}
	p.Standbys = newest(append(slices.Clone(p.Standbys), spare.DataAddr()))
	return true
}

func newest(addresses []string) []string { return addresses[max(len(addresses)-maxAddresses, 0):] }

// Claim describes a process that runs under a readout's name, but not where the place is.
type Claim struct {
	Node site.Node
	// Spare means that it was started as a spare, at another address than its own site file gives the readout.
	Spare bool
	// Fed means that a feeder is connected to it over TCP.
	Fed bool
	// RanBesideHolder means that control has heard the holder while this process was running.
	RanBesideHolder bool
	// HolderSilent means that the holder has missed its heartbeats, and HolderUnfed that it says it has no TCP feeder.
	HolderSilent, HolderUnfed bool
	// HolderMissesBeam means that other readouts have been taking events since the holder borrowed the place.
	HolderMissesBeam bool
	// HolderFailsTrial means that a site's only readout has had no fragment in a good while of a fill since it borrowed the place.
	HolderFailsTrial bool
	// HasStoppedFill means that the claimant has left a backlog of a stopped fill, which a holder without that fill's marks
	// cannot fetch, and that no beam is due which would show who has the cables.
	HasStoppedFill bool
	// At is the time of the claim.
	At time.Time
}

// returnsTo reports whether a borrowed place goes back to the machine that had it before. It does if nobody can have moved
// the cables in the meantime, or if the beam shows that the spare has none. The spare has had no fragment, so none is lost.
//
// A site's only readout has no other beam to go by, so its two machines take turns until one has had a fragment. A stopped
// fill goes to the machine that has its events, and the next beam corrects that if the cables have been moved.
func (p Place) returnsTo(c Claim) bool {
	if p.BorrowedAt.IsZero() || len(p.Former) == 0 || p.Former[len(p.Former)-1] != c.Node.DataAddr() {
		return false
	}
	return p.cannotBeRecabled(c.At) || c.HolderMissesBeam || c.HolderFailsTrial || c.HasStoppedFill
}

func (p Place) cannotBeRecabled(now time.Time) bool {
	return !p.OnTrial && now.Sub(cmp.Or(p.borrowed, p.BorrowedAt)).Abs() < recablingTakes
}

// BeginsTrial reports whether a claimant gets a borrowed place back only to show whether it has the cables.
func (p Place) BeginsTrial(c Claim) bool {
	return p.returnsTo(c) && !p.cannotBeRecabled(c.At) && !c.HolderMissesBeam && !c.Fed
}

// StandsBy reports whether a process is a spare that gets the place as soon as the holder falls silent.
func (p Place) StandsBy(c Claim) bool { return c.Spare && !p.WasHeldBy(c.Node) }

// CheckClaim returns nil if the claimant is entitled to the place, and otherwise says why not. Whether the holder's events
// allow a move is a separate question.
//
// A machine that has never held the place was started by an operator for that purpose, so it may follow a silent holder.
// A former holder may simply have booted again, so silence never gives it the place. A TCP feeder does, since the feeder
// is the cable. The other exception is a place that a spare has only borrowed.
func (p Place) CheckClaim(c Claim, listed site.Node) error {
	name, holder, claimant := listed.Name(), p.At(listed).DataAddr(), c.Node.DataAddr()
	switch {
	case c.Fed && (c.HolderSilent || c.HolderUnfed && !p.StandsBy(c)), p.returnsTo(c):
		return nil
	case p.WasHeldBy(c.Node), c.RanBesideHolder && !c.Spare:
		return rpc.ErrConflict.With("%s has its place at %s, and also runs at %s. Stop the second, or if the boards are cabled to it, give `kestrel node move %[1]s --to %[3]s`",
			name, holder, claimant)
	case c.HolderSilent:
		return nil
	case c.Spare:
		return rpc.ErrConflict.With("%s is running at %s; stop it there, and the one at %s takes its place", name, holder, claimant)
	}
	return rpc.ErrNotReady.With("%s at %s takes the place of the one at %s, unless that is heard again", name, claimant, holder)
}
