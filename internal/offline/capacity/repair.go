package capacity

// This file works out how long repairs take, and from that how likely a loss of events is. Events are lost if every
// store with a copy is destroyed before repair has made another. The model takes failures to be independent, and the
// stores to hold the full lag and one fill's saved events all year round.

import (
	"cmp"
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const (
	yearS = 365 * 24 * 3600
	// replacementS is how long it takes to get new hardware, where the site has nowhere else to make a copy.
	replacementS = float64(7 * 24 * time.Hour / time.Second)
)

// Repair is how a site gets over the loss of stores.
type Repair struct {
	// StoreS and RackS are the times to copy again all that a store or a rack held. Each is 0 if the site has nowhere to
	// put those copies until the hardware is replaced.
	StoreS float64 `json:"store_s"`
	RackS  float64 `json:"rack_s"`
	// ArchiveCopies is the number of copies of saved events.
	ArchiveCopies int `json:"archive_copies"`
	// ParkedLossPerYear and SavedLossPerYear are the chances that any parked event, or any saved one, is lost in a year.
	ParkedLossPerYear float64 `json:"parked_loss_per_year"`
	SavedLossPerYear  float64 `json:"saved_loss_per_year"`
	// ScrubShare is the share of a disk's speed that it takes to read everything back once in the scrub_period.
	ScrubShare float64 `json:"scrub_share"`
}

// layout is the stores of a site whose racks are about equal.
type layout struct {
	stores, racks, inRack float64
	// bytesPerS is what each store can read and write for repair, together.
	bytesPerS float64
}

// repairS returns the times to repair a store and a rack, if each store holds so many bytes. A time is 0 if the repair
// must wait for new hardware. Each byte is read from one store and written to another.
func (l layout) repairS(bytes float64) (storeS, rackS float64) {
	noticeS := model.SilentAfter.Seconds()
	switch {
	case l.racks > 2:
		each := 2 * bytes / l.bytesPerS / (l.stores - l.inRack)
		return noticeS + each, noticeS + l.inRack*each
	case l.inRack > 1: // only the stores of the same rack can take the copies
		return noticeS + bytes/l.bytesPerS/(l.inRack-1), 0
	}
	return 0, 0
}

// exposedS returns for how long data lacks a copy after the loss of a store and of a rack, if it stays for at most lifeS.
func (l layout) exposedS(bytes, lifeS float64) (storeS, rackS float64) {
	storeS, rackS = l.repairS(bytes)
	return min(cmp.Or(storeS, replacementS), lifeS), min(cmp.Or(rackS, replacementS), lifeS)
}

// addRepair fills in the size of the disks, the repair times and the chances of a loss.
func (m sizing) addRepair(p *Plan) {
	keeping, disk := m.Scenario.WithDefaults(), m.Store.DiskMBS*1e6
	l := layout{stores: float64(p.Store.Nodes), racks: float64(min(m.Scenario.Cluster.Racks, p.Store.Nodes))}
	l.inRack, l.bytesPerS = math.Ceil(l.stores/l.racks), model.RepairShare*min(disk, 2*m.Store.LinkGbitS*bytesPerGbit/float64(m.DisksPerMachine))

	r := Repair{ArchiveCopies: min(keeping.ArchiveCopies, int(l.racks))}
	parked := min(m.onDisk(p.BufferBytesPerS*m.Lag.Seconds()/l.stores, p.BufferBytes), p.BufferBytes)
	saved := float64(r.ArchiveCopies) * m.keptBytes * m.Fill.Seconds() / l.stores
	r.StoreS, r.RackS = l.repairS(parked + saved)
	r.ScrubShare = (parked + saved) / keeping.ScrubPeriod.Seconds() / disk

	// Over a long backlog a store shares some segment with every store of the other racks, so any loss there counts.
	othersPerS := ((l.stores-l.inRack)*m.StoreFailures + (l.racks-1)*m.RackFailures) / yearS
	doubleLosses := func(storeS, rackS float64) float64 {
		return (l.stores*m.StoreFailures*storeS + l.racks*m.RackFailures*rackS) * othersPerS
	}
	r.ParkedLossPerYear = -math.Expm1(-doubleLosses(l.exposedS(parked+saved, max(m.Lag, model.SilentAfter).Seconds())))
	storeS, rackS := l.exposedS(saved, yearS) // saved events are repaired first
	savedLosses := doubleLosses(storeS, rackS)
	if r.ArchiveCopies == 3 {
		if l.racks == 3 { // the third copy needs the lost rack back
			savedLosses = doubleLosses(storeS, replacementS)
		}
		savedLosses *= othersPerS * rackS
	}
	r.SavedLossPerYear = -math.Expm1(-savedLosses)

	stores := make([]site.Node, p.Store.Nodes)
	for i := range stores {
		stores[i].Rack = i % int(l.racks)
	}
	p.Repair, p.DiskBytes = r, p.BufferBytes*site.DiskPerBufferByte(site.RepairShare(stores, int(l.racks)-1))+saved
}
