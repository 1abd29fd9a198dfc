// Package costs follows where the farm's time for judging goes: to which algorithms, lines and owners. It reads no clock.
package costs

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// window is the length of one half of the sliding window over which costs are averaged.
const window = 3 * time.Second

// Meter is not safe for concurrent use. The zero value is ready.
type Meter struct{ older, newer half }

// half is one half of the sliding window. It sums the judging time, in nanoseconds, that farm nodes have reported since
// it began, by the name of the tally.
type half struct {
	began time.Time
	ns    map[string]float64
}

// Hear adds a farm node's report.
func (m *Meter) Hear(tallies map[string]telemetry.Tally) {
	if m.newer.ns == nil { // the report covers time before the first look
		return
	}
	for name, tally := range tallies {
		switch family, _, _ := strings.Cut(name, "/"); family {
		case model.TallyJudgingNs, model.TallyAlgorithmNs, model.TallyLineNs, model.TallyOwnerNs:
			for _, ns := range tally.All {
				m.newer.ns[name] += float64(ns)
			}
		}
	}
}

// Look gives the recent costs, and moves the window on.
func (m *Meter) Look(now time.Time) model.Costs {
	if now.Sub(m.newer.began) >= window {
		m.older, m.newer = m.newer, half{now, map[string]float64{}}
	}
	if m.older.ns == nil {
		return model.Costs{}
	}
	cores := map[string]float64{}
	for _, h := range []half{m.older, m.newer} {
		for name, ns := range h.ns {
			cores[name] += ns / float64(now.Sub(m.older.began))
		}
	}
	dearest := func(family string) (list []model.Cost) {
		for name, cores := range telemetry.Family(cores, family) {
			list = append(list, model.Cost{Name: name, Cores: cores})
		}
		slices.SortFunc(list, func(a, b model.Cost) int { return cmp.Or(cmp.Compare(b.Cores, a.Cores), cmp.Compare(a.Name, b.Name)) })
		return list[:min(len(list), model.MostCosts)]
	}
	return model.Costs{
		Cores: cores[model.TallyJudgingNs], Algorithms: dearest(model.TallyAlgorithmNs), Lines: dearest(model.TallyLineNs), Owners: dearest(model.TallyOwnerNs),
	}
}
