package fill

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Report is the outcome of a fill. docs/scenarios.md explains each key.
type Report struct {
	Name   string  `json:"name"`
	Seed   uint64  `json:"seed"`
	Rate   float64 `json:"rate"`
	Run    ids.Run `json:"run"`
	Events uint64  `json:"events"`
	BeamS  float64 `json:"beam_s"`

	Rejected     uint64            `json:"rejected"`
	Saved        uint64            `json:"saved"`
	Summaries    uint64            `json:"summaries"` // events that have one, whether they are rejected or saved
	Undecided    uint64            `json:"undecided"`
	Stage1Passed uint64            `json:"stage1_passed"`
	Streams      map[string]uint64 `json:"streams"`
	Prescaled    map[string]uint64 `json:"prescaled"`
	Unexamined   map[string]uint64 `json:"unexamined"`
	Quarantined  map[string]uint64 `json:"quarantined"`
	Incomplete   uint64            `json:"incomplete"`
	Masked       uint64            `json:"masked"`
	Debug        uint64            `json:"debug"`

	DeadTimeEvents uint64 `json:"dead_time_events"`
	SpilledEvents  uint64 `json:"spilled_events"`
	RetriedEvents  uint64 `json:"retried_events"`
	PartlyBuilt    uint64 `json:"partly_built"`

	ResidenceMs      Spread             `json:"residence_ms"`
	WorstResidenceMs map[string]float64 `json:"worst_residence_ms"` // by readout
	Stage1Us         Spread             `json:"stage1_us"`
	Stage2Us         Spread             `json:"stage2_us"`

	Blocks           uint64   `json:"blocks"`
	BlocksComplete   uint64   `json:"blocks_complete"`
	BlocksDamaged    uint64   `json:"blocks_damaged"`
	DrainS           float64  `json:"drain_s"`
	Menus            []string `json:"menus"` // in the order in which they took over
	MaxPrescaleLevel int      `json:"max_prescale_level"`

	CPUS               map[site.Role]float64 `json:"cpu_s"`
	BeamCPUS           map[site.Role]float64 `json:"beam_cpu_s"`
	Retransmits        uint64                `json:"retransmits"`
	RetransmitTimeouts uint64                `json:"retransmit_timeouts"`
	BufferPeak         float64               `json:"buffer_peak"`
	Counters           map[string]int64      `json:"counters"` // all that the nodes keep, summed

	// Bottleneck is the first of Loads. Its resource is empty if control never told of any.
	Bottleneck model.Load   `json:"bottleneck"`
	Loads      []model.Load `json:"loads"`

	Audit      Audited             `json:"audit"`
	Hosts      int                 `json:"hosts"`
	HostsLost  []string            `json:"hosts_lost"` // whose measurements are missing
	Deaths     map[string][]string `json:"deaths"`     // that no step caused, by node
	Faults     []fault.Applied     `json:"faults"`
	AutoMasks  []MaskChange        `json:"auto_masks"`
	Violations []string            `json:"violations"`
}

// Spread sums up a distribution. Max is exact, and the others are within 3.2%.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Audited is how much the audit covered.
type Audited struct {
	Blocks   uint64  `json:"blocks"`
	Copies   uint64  `json:"copies"`
	Rejudged uint64  `json:"rejudged"`
	Seconds  float64 `json:"seconds"`
}

// WriteFile writes the report as one JSON object. It writes in place, so that
// path may be a pipe or /dev/stdout.
func (r *Report) WriteFile(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// evidence is all that was learnt about a run. The report and its violations are
// pure functions of it.
type evidence struct {
	site   *sitefile.File
	plan   fault.Plan
	run    model.RunInfo
	blocks []model.Block
	fills  []fillSample
	loads  []model.Load // of each status under beam
	hosts  []string
	seen   map[string]measurements // by host

	ownMenus  bool // in place of the reference menu, whose shares the scenario gives
	audit     audit.Result
	audited   bool // every shard
	auditTime time.Duration
}

func (e evidence) report() *Report {
	sc, totals := e.site.Scenario, e.run.Totals
	schedule := beam.NewSchedule(sc.Rate, sc.Beam)
	r := &Report{
		Name: sc.Name, Seed: sc.Seed, Rate: sc.Rate, Run: e.run.Number,
		Events: schedule.Events(), BeamS: schedule.BeamTime().Seconds(),
		Rejected: totals.Rejected, Saved: totals.Saved, Summaries: totals.Summaries, DeadTimeEvents: totals.DeadTime,
		Stage1Passed: totals.Stage1Passed, Incomplete: totals.Incomplete, Debug: totals.Debug, PartlyBuilt: totals.PartlyBuilt,
		Streams: map[string]uint64{}, Prescaled: map[string]uint64{}, Unexamined: map[string]uint64{}, Quarantined: map[string]uint64{},
		Blocks: e.run.Blocks, BlocksComplete: e.run.Complete, BlocksDamaged: e.run.Damaged, Menus: []string{},
		Audit:  Audited{e.audit.Blocks, e.audit.Copies, e.audit.Rejudged, round(e.auditTime.Seconds())},
		Faults: e.faults(), Masked: totals.Masked, AutoMasks: autoMasks(e.run),
	}
	r.Undecided = r.Events - min(r.Events, r.Rejected+r.Saved+r.DeadTimeEvents)
	maps.Copy(r.Streams, totals.Streams)
	maps.Copy(r.Prescaled, totals.Prescaled)
	maps.Copy(r.Unexamined, totals.Unexamined)
	maps.Copy(r.Quarantined, totals.Quarantined)
	if r.Events > 0 {
		lastCollision := e.run.Start.Add(time.Duration(schedule.TimeOf(r.Events - 1)))
		r.DrainS = round(max(0, e.run.LastClosed.Sub(lastCollision).Seconds()))
	}
	for _, b := range e.blocks {
		for _, share := range b.EveryShare() {
			r.MaxPrescaleLevel = max(r.MaxPrescaleLevel, share.Level)
		}
		r.Menus = slices.Compact(append(r.Menus, b.Menu))
	}
	if r.Loads, r.Bottleneck.Nodes = peakLoads(e.loads), []string{}; len(r.Loads) > 0 {
		r.Bottleneck = r.Loads[0]
	}
	e.addMeasurements(r)
	return r
}

func (e evidence) addMeasurements(r *Report) {
	var metrics telemetry.Snapshot
	var cpu, beamCPU cpuSeconds
	var spilled int64
	tcp := map[string]tcpCounts{}
	r.Hosts, r.HostsLost = len(e.hosts), []string{}
	r.WorstResidenceMs, r.Deaths = map[string]float64{}, map[string][]string{}
	for _, host := range e.hosts {
		seen, answered := e.seen[host]
		if !answered {
			r.HostsLost = append(r.HostsLost, host)
		}
		metrics.Merge(seen.Metrics)
		maps.Copy(r.Deaths, seen.Deaths)
		cpu, beamCPU, tcp[seen.TCP.Namespace] = cpu.plus(1, seen.CPU), beamCPU.plus(1, seen.BeamCPU), seen.TCP
		for name, mark := range seen.Readouts {
			r.WorstResidenceMs[name], spilled = float64(mark.ResidenceUs)/1000, max(spilled, mark.Spilled)
		}
	}
	for _, counts := range tcp {
		r.Retransmits, r.RetransmitTimeouts = r.Retransmits+counts.Retransmits, r.RetransmitTimeouts+counts.Timeouts
	}
	r.CPUS, r.BeamCPUS = map[site.Role]float64{}, map[site.Role]float64{}
	for _, role := range cpuRoles {
		if role != site.Mover || cpu[role] > 0 { // most sites have none
			r.CPUS[role], r.BeamCPUS[role] = round(cpu[role]), round(beamCPU[role])
		}
	}
	// Readouts spill their parts of mostly the same events, so those do not add up.
	r.SpilledEvents = uint64(spilled) + e.run.Totals.Late
	r.RetriedEvents = uint64(metrics.Counters["retried_events"])
	r.ResidenceMs = spread(metrics.Histograms["residence_us"])
	r.Stage1Us, r.Stage2Us = spread(metrics.Histograms["stage1_ns"]), spread(metrics.Histograms["stage2_ns"])
	r.BufferPeak, r.Counters = round(metrics.Gauges["buffer_fill_peak"]), metrics.Counters
}

// spread summarises a distribution in a unit that is a thousand times larger, such as milliseconds for microseconds.
func spread(d telemetry.Distribution) Spread {
	return Spread{float64(d.Quantile(0.5)) / 1000, float64(d.Quantile(0.99)) / 1000, float64(d.Max) / 1000}
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// faults joins the machines' records of each fault. A fault that no machine applied is listed too, with no nodes.
func (e evidence) faults() []fault.Applied {
	byNumber := map[int]fault.Applied{}
	for _, host := range e.hosts {
		for _, part := range e.seen[host].Faults {
			if joined, more := byNumber[part.Number]; more {
				part.Nodes = slices.Concat(joined.Nodes, part.Nodes)
				part.TimeS, part.UndoneS = min(joined.TimeS, part.TimeS), max(joined.UndoneS, part.UndoneS)
				part.Error = cmp.Or(joined.Error, part.Error)
			}
			byNumber[part.Number] = part
		}
	}
	faults := make([]fault.Applied, len(e.plan))
	for i, f := range e.plan {
		var done bool
		if faults[i], done = byNumber[f.Number]; !done {
			faults[i] = e.skipped(f)
		}
	}
	return faults
}

// skipped explains why no machine has a record of a fault. A rehearsal shows nothing about a fault that hit nothing,
// so the entry has an error, which fails the fill. The exception is a fault whose machine itself went down.
func (e evidence) skipped(f fault.Fault) fault.Applied {
	entry := fault.Applied{Number: f.Number, TimeS: f.At.Seconds(), Action: f.Do, Nodes: []string{}}
	switch {
	case f.Do.HitsBoard(): // the detector goes by beam time, and the audit checks each event
		if entry.Detail = fmt.Sprint("board ", *f.Board); f.For > 0 {
			entry.UndoneS = (f.At + f.For).Seconds()
		}
	case f.Do.HitsNodes() && len(f.Nodes) == 0:
		entry.Error = "it hit no node, because earlier steps had stopped all that it could hit"
	case e.machineWentDown(f):
		entry.Detail = "its machine went down, and was off at the time or has lost the record"
	case f.Leader:
		entry.Error = "it hit no node, because no machine learnt in time that its node was the leader"
	default:
		entry.Error = "it never took effect"
	}
	return entry
}

// machineWentDown reports whether a machine that could have applied the fault was lost, or joined the run only after
// the fault's time.
func (e evidence) machineWentDown(f fault.Fault) bool {
	return len(e.hosts) > 1 && slices.ContainsFunc(e.hosts, func(host string) bool {
		seen, answered := e.seen[host]
		couldApply := !f.Do.HitsNodes() || slices.ContainsFunc(f.Nodes, func(n site.Node) bool { return n.Host == host })
		return couldApply && (!answered || seen.Joined > f.At)
	})
}
