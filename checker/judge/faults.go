package judge

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

const (
	// catchUp is how long the effects of a node's fault may outlast it: an election, a takeover or the emptying of a ring.
	catchUp = 3 * time.Second
	// settling is how long connections and elections may need to get over a fault.
	settling = 9 * time.Second
	// residence is how long an event may wait on a site that is not in trouble.
	residence = 2 * time.Second
	// recovery is the time allowed for catching up. A half-loaded farm needs 5 s to clear the memory and a short spill,
	// and the design allows another 5 s.
	recovery = 10 * time.Second
)

func (j *judge) timeOf(id uint64) time.Time { return j.Start.Add(j.Beam.Time(id)) }

// idAt is the first event that collides at a time of the clock, or later.
func (j *judge) idAt(t time.Time) uint64 { return j.Beam.Next(max(0, t.Sub(j.Start))) }

func wipes(f record.Fault) bool { return f.Do == record.Wipe || f.Do == record.Rollback }

func kills(f record.Fault) bool {
	return wipes(f) || slices.Contains([]record.Action{record.Kill, record.PowerCut, record.Absent, record.MaskDead}, f.Do)
}

func cuts(f record.Fault) bool { return f.Do == record.Cut || f.Do == record.CutOneWay }

func goesOnWithout(f record.Fault) bool {
	return slices.Contains([]record.Action{record.Absent, record.MaskDead, record.StrandAbsent, record.StrandMasked}, f.Do)
}

// hitsAny tells faults from operators' commands. A command never excuses a loss.
func hitsAny(f record.Fault) bool { return len(f.Nodes) > 0 }

func hits(roles ...string) func(record.Fault) bool {
	return func(f record.Fault) bool {
		return slices.ContainsFunc(f.Nodes, func(node string) bool {
			role, _, _ := strings.Cut(node, "-")
			return slices.Contains(roles, role)
		})
	}
}

// faultBetween reports whether a fault of some kind was at work at any time in a span. On someone else's site, one may have been.
func (j *judge) faultBetween(from, until time.Time, kind func(record.Fault) bool) bool {
	return j.OutsideFaults || slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return kind(f) && f.From.Before(until) && f.Until.After(from)
	})
}

// troubled reports whether an event of a time may have waited through a fault, or behind the backlog of one.
func (j *judge) troubled(t time.Time) bool {
	return j.faultBetween(t.Add(-recovery), t.Add(residence), hitsAny)
}

// afterCalm is the end of the first span of a given length, from a time on, in which no fault was at work.
func (j *judge) afterCalm(from time.Time, calm time.Duration) time.Time {
	if j.OutsideFaults {
		return from.Add(time.Hour)
	}
	for _, f := range j.Faults {
		if hitsAny(f) && f.From.Before(from.Add(calm)) && f.Until.After(from) {
			from = f.Until
		}
	}
	return from.Add(calm)
}

// destroysCopies reports whether a fault may leave a store without some of its data, even after the fault has ended.
func destroysCopies(f record.Fault) bool {
	lasting := []record.Action{record.Corrupt, record.LoseLedger, record.ScrubAndWipe, record.RetireAndWipe, record.HideResults}
	return hits("store")(f) && (wipes(f) || slices.Contains(lasting, f.Do))
}

// survives reports whether each of the roles had enough nodes that no fault touched, in a span and shortly before it.
// That takes every readout, one farm node, all the stores of all racks but one, and a majority of control.
func (j *judge) survives(from, until time.Time, roles ...string) bool {
	all, hit, racksHit := map[string]int{}, map[string]int{}, map[int]bool{}
	for _, n := range j.Nodes {
		all[n.Role]++
		touches := func(f record.Fault) bool { return slices.Contains(f.Nodes, n.Name()) }
		damages := func(f record.Fault) bool { return touches(f) && n.Role == "store" && destroysCopies(f) }
		if j.faultBetween(from.Add(-settling), until, touches) || j.faultBetween(j.Start, until, damages) {
			hit[n.Role]++
			if n.Role == "store" {
				racksHit[n.Rack] = true
			}
		}
	}
	enough := map[string]bool{
		"readout": hit["readout"] == 0,
		"farm":    hit["farm"] < all["farm"],
		"store":   len(racksHit) <= 1,
		"control": 2*hit["control"] < all["control"],
	}
	return !slices.ContainsFunc(roles, func(role string) bool { return !enough[role] })
}

// downThroughout reports whether a node was certainly dead or paused for the whole of a span.
func (j *judge) downThroughout(node string, from, until time.Time) bool {
	return slices.ContainsFunc(j.Outages, func(o record.Outage) bool { return o.Node == node && o.From.Before(from) && o.Until.After(until) })
}
