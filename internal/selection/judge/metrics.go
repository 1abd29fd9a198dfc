package judge

import (
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// measures is what a pool tells control.
type measures struct {
	*telemetry.Set
	stageNs [2]*telemetry.Histogram
	judged  [2]*telemetry.Counter
	// byPayloads has the names of the counters that are for certain payloads. Every heartbeat carries those, and a run can
	// have thousands of payloads, so only the latest are kept.
	byPayloads *lru.Cache
}

const mostByPayloads = 128

func newMeasures(set *telemetry.Set) measures {
	return measures{
		set, [2]*telemetry.Histogram{set.Histogram("stage1_ns"), set.Histogram("stage2_ns")},
		[2]*telemetry.Counter{set.Counter(model.JudgedEvents[0]), set.Counter(model.JudgedEvents[1])},
		lru.NewWithEvictionFunc(mostByPayloads, func(name lru.Key, _ any) { set.DropCounter(name.(string)) }),
	}
}

// countedStage is the first stage, from 0, that counts for a batch. When stage two runs stage one again it sees only
// survivors, so that second run is left out: it would skew the times and count failures twice.
func (b *Batch) countedStage() int {
	if b.Full {
		return 1
	}
	return 0
}

// record counts an event's result, and reports whether that included a panic.
func (m *measures) record(r *result, b *Batch) (panicked bool) {
	first := b.countedStage()
	for stage := first; stage < r.stages; stage++ {
		m.stageNs[stage].Record(int64(r.cpu[stage]), 1)
		m.judged[stage].Add(1)
	}
	for _, f := range r.failures {
		switch {
		case f.stage < first && !b.alone:
		case f.kind == menu.Panicked:
			name := b.Menu.Algorithms[f.algorithm].Name
			version := b.Menu.VersionFor(f.stage+1, name)
			if m.count(model.AlgorithmPanics[f.stage], version, name); b.alone {
				m.count(model.AlgorithmFreshPanics[f.stage], version, name)
			}
			panicked = true
		case f.kind == menu.Exhausted:
			m.count(model.AlgorithmExhausted, b.Menu.BaseVersion(), b.Menu.Algorithms[f.algorithm].Name)
		}
	}
	return panicked
}

// recordDeath counts a worker's death against the algorithm that it was in. One on part of an event may be due to a
// board that was not fetched. That event is built whole, and shows then whether the failure is real.
func (m *measures) recordDeath(r *result, b *Batch) {
	if b.Partly {
		return
	}
	version, algorithm := b.Menu.VersionOfInstance(r.culprit), b.Menu.Algorithms[b.Menu.AlgorithmOf(r.culprit)].Name
	if b.alone {
		m.count(model.AlgorithmFatal, version, algorithm)
		return
	}
	if m.count(model.AlgorithmStops, version, algorithm); r.death == engine.Crashed {
		m.count(model.AlgorithmCrashes[b.countedStage()], version, algorithm)
	}
}

// recordTrial counts an event that has been judged alone, with whatever outcome.
func (m *measures) recordTrial(under *menu.Menu) {
	m.Counter(telemetry.Labelled(model.AlgorithmTrials, under.BaseVersion())).Add(1)
}

func (m *measures) count(family, version, algorithm string) { m.add(family, version, algorithm, 1) }

func (m *measures) add(family, version, algorithm string, events int64) {
	name := telemetry.Labelled(family, model.AlgorithmLabel(version, algorithm))
	if m.Counter(name).Add(events); version != conditions.Base(version) {
		m.byPayloads.Add(name, nil)
	}
}
