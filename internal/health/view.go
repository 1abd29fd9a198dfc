package health

import (
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Verdict is the set of reasons not to count on a node. It is empty for one that can work.
type Verdict uint16

// The reasons. Unheard and Pausing leave the answer unknown.
const (
	Unheard        Verdict = 1 << iota // its last heartbeat is too old to rely on
	Pausing                            // it has only just become unready, as for one slow write or a change of dispatcher
	Silent                             // control has long had no heartbeat from it
	Unready                            // it has said for some time that it is not ready
	Refusing                           // it is not ready, for a cause that waiting will not cure
	BadDisk                            // it is a store whose disk is missing, failing or hung
	farmMissesIt                       // it is a store that no farm node reaches
	itMissesStores                     // it is a farm node that does not reach stores in two racks
	LacksMenu                          // it is a farm node that cannot run a menu for which events wait

	// CutOff is a cut between the farm and the stores, seen from either side.
	CutOff = farmMissesIt | itMissesStores
)

var reasons = [...]string{"not heard just now", "not ready just now", "silent", "not ready", "wrongly set up", "its disk is out of order",
	"cut off from the farm", "cut off from the stores", "cannot run the menu"}

// Answer says whether the node can work.
func (v Verdict) Answer() Answer {
	switch {
	case v == 0:
		return Yes
	case v.Excusing(Unheard|Pausing) == 0:
		return Unknown
	}
	return No
}

// Has reports whether any of some reasons holds.
func (v Verdict) Has(some Verdict) bool { return v&some != 0 }

// Excusing returns the verdict without some reasons.
func (v Verdict) Excusing(some Verdict) Verdict { return v &^ some }

// String gives the reasons in an operator's words.
func (v Verdict) String() string {
	if v.Has(Refusing | BadDisk | CutOff | LacksMenu) { // which explain why it is not ready
		v = v.Excusing(Pausing | Unready)
	}
	var held []string
	for bit, reason := range reasons {
		if v.Has(1 << bit) {
			held = append(held, reason)
		}
	}
	return strings.Join(held, ", ")
}

// View is the evidence on all nodes at one moment.
type View struct {
	Listener
	Now time.Time
	// Asked, unless it is zero, is when a question was asked. An earlier heartbeat then proves nothing, since a script
	// may stop one machine and at once ask about the next.
	Asked  time.Time
	Pulses map[string]Pulse // by the node's name
	Stores []site.Node      // those that are present
}

// Heard returns a node's heartbeat, if it is fresh enough to rely on.
func (v View) Heard(name string) (_ Pulse, fresh bool) {
	if p := v.Pulses[name]; v.Runs(p, v.Now) == Yes && !p.At.Before(v.Asked) {
		return p, true
	}
	return Pulse{}, false
}

// Works says whether a node can work. It takes no account of whether an operator lets it, but a farm node that is drained
// or retired does say that it is not ready.
func (v View) Works(name string) Verdict {
	verdict := v.byItself(name)
	switch p := v.Pulses[name]; {
	case verdict.Has(Unheard | Silent):
	case p.Node.Role == site.Store && v.farmMisses(p.Node):
		verdict |= farmMissesIt
	case p.Node.Role == site.Farm && v.missesStores(p):
		verdict |= itMissesStores
	}
	return verdict
}

// byItself is the part of a verdict that needs no other node's heartbeat.
func (v View) byItself(name string) (verdict Verdict) {
	p, fresh := v.Heard(name)
	if !fresh && v.Runs(v.Pulses[name], v.Now) == No {
		return Silent
	} else if !fresh {
		return Unheard
	}
	if p.flagsAny(model.MenuUnbuildable) {
		verdict = LacksMenu
	}
	if p.Ready {
		return verdict
	}
	if gauges := p.Metrics.Gauges; gauges["disk_missing"]+gauges["disk_refusing"]+gauges["disk_hung"] > 0 {
		verdict |= BadDisk
	}
	if p.Obstacle != nil && p.Obstacle.Lasting {
		verdict |= Refusing
	}
	if p.At.Sub(p.UnreadySince) < v.LateAfter {
		return verdict | Pausing
	}
	return verdict | Unready
}

func (p Pulse) flagsAny(family string) bool {
	for _, flag := range telemetry.Family(p.Metrics.Gauges, family) {
		if flag > 0 {
			return true
		}
	}
	return false
}

// Misses reports whether a farm node says that a store does not answer it, or a control node says so of another.
func (p Pulse) Misses(other site.Node) bool {
	family := model.StoreUnreached
	if other.Role == site.Control {
		family = model.MemberUnreached
	}
	return p.Heartbeat != nil && p.Metrics.Gauges[telemetry.Labelled(family, other.Name())] > 0
}

// farmMisses reports whether some farm nodes are ready, and none of them reaches a store.
func (v View) farmMisses(store site.Node) (missed bool) {
	for name, p := range v.Pulses {
		if p.Node.Role != site.Farm || !p.Ready {
			continue
		} else if _, fresh := v.Heard(name); !fresh {
			continue
		} else if missed = p.Misses(store); !missed {
			break
		}
	}
	return missed
}

// missesStores reports whether working stores span two racks, and those that answer a farm node do not.
func (v View) missesStores(p Pulse) bool {
	if !p.flagsAny(model.StoreUnreached) {
		return false
	}
	works := func(store site.Node) Answer { return v.byItself(store.Name()).Answer() }
	return !TwoRacks(v.Stores, func(store site.Node) bool { return !p.Misses(store) && works(store) != No }) &&
		TwoRacks(v.Stores, func(store site.Node) bool { return works(store) == Yes })
}

// TwoRacks reports whether the wanted stores span the two racks that every write needs.
func TwoRacks(stores []site.Node, want func(site.Node) bool) bool {
	rack, found := 0, false
	for _, store := range stores {
		if (!found || store.Rack != rack) && want(store) {
			if found {
				return true
			}
			rack, found = store.Rack, true
		}
	}
	return false
}
