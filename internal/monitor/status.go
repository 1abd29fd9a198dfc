package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

const usPerMs = 1000.0

// shownMetrics is what the list of nodes gives for each, kept short since a site
// has thousands.
var shownMetrics = map[site.Role]struct{ gauges, counters []string }{
	site.Readout: {[]string{"memory_fill", "spill_fill", "oldest_age_ms", "dispatching"}, []string{"events_in"}},
	site.Farm:    {[]string{"dispatching"}, []string{"events_built", "stage2_events"}},
	site.Store:   {[]string{"buffer_fill", "disk_bytes", "disk_free_bytes", "disk_full_in_s", "disk_full"}, []string{"bytes_written", "damaged_segments"}},
}

// describe adds to the ledger's status all that comes from heartbeats.
func (m *Monitor) describe(o *observation) {
	o.Leader = m.config.Leader
	o.Residence.Limit = float64(m.config.Site.ReadoutBuffer.Milliseconds())
	o.listener = m.roster.Listener
	for i, p := range o.pulses {
		o.Nodes = append(o.Nodes, describeNode(o.ledger.Members[i], p, o.Time, o.listener))
	}
	o.mergeMetrics()
	o.Residence.Max, o.DimuonMeV = float64(m.run.WorstResidenceUs)/usPerMs, m.run.DimuonMeV
	o.spoilers = o.findSpoilers()
	o.addRates(o.ledger.InForce.Streams)
	// A new leader's first sums lack the nodes that it has yet to hear.
	if o.Time.Sub(m.roster.Began) > 2*o.listener.LateAfter || !slices.ContainsFunc(o.pulses, func(p pulse) bool { return !p.measured }) {
		o.addSpace()
	} else {
		o.Rates.Known = false
	}
	if level, told := o.Metrics.Gauges["prescale_level"]; told {
		o.Level, o.EarlyPrescales = int(level), o.Metrics.Gauges["early_prescales"] > 0
	}
	o.FetchedLast, _ = o.dispatcherSays("readout_fetched_last")
	m.prescalesAt.describe(o)
	m.loads.describe(o)
	m.causes.farm.follow(o)
}

func describeNode(m Member, p pulse, now time.Time, listener health.Listener) model.NodeStatus {
	node := model.NodeStatus{
		Name: m.Node.Name(), Role: m.Node.Role, Host: m.Node.Host, Rack: m.Node.Rack, Standing: m.Standing,
		Alive: p.last.Alive(now), SilentS: listener.Silence(p.last, now).Seconds(), Segments: m.Segments, FirstBoard: m.Node.FirstBoard, Boards: m.Node.Boards,
		Spares: m.Spares, Drain: m.Drain,
	}
	if p.last.Heartbeat != nil {
		node.Version, node.Dir = p.last.Program, p.last.Dir
	}
	if !node.Alive {
		return node
	}
	node.Ready, node.Obstacle, node.Metrics = p.last.Ready, p.last.Obstacle, map[string]float64{}
	for _, name := range shownMetrics[node.Role].gauges {
		node.Metrics[name] = p.gauge(name)
	}
	for _, name := range shownMetrics[node.Role].counters {
		node.Metrics[name] = float64(p.last.Metrics.Counters[name])
		if p.measured {
			node.Metrics[name+"_per_s"] = p.rate(name)
		}
	}
	return node
}

func (o *observation) mergeMetrics() {
	recent := map[string]telemetry.Distribution{"residence_us": {}, "stage1_ns": {}, "stage2_ns": {}}
	for _, p := range o.pulses {
		if p.last.Heartbeat == nil {
			continue
		}
		metrics := p.last.Metrics
		for name, sum := range recent {
			if d, ok := metrics.Histograms[name]; ok && p.measured {
				recent[name] = sum.Plus(d.Since(p.base.Metrics.Histograms[name]))
			}
		}
		if !p.last.Alive(o.Time) {
			metrics.Gauges = nil // a silent node's counters are still true, but its gauges are not
		}
		o.Metrics.Merge(metrics)
	}
	o.Residence.P50 = float64(recent["residence_us"].Quantile(0.5)) / usPerMs
	o.Residence.P99 = float64(recent["residence_us"].Quantile(0.99)) / usPerMs
	o.Residence.Oldest = o.Metrics.Gauges["oldest_age_ms"]
	for stage, name := range []string{"stage1_ns", "stage2_ns"} {
		o.StageSeconds[stage] = time.Duration(recent[name].Quantile(0.5)).Seconds()
	}
}

func (o *observation) addRates(streams []string) {
	r := model.Rates{
		InputBytes: o.sum(site.Readout, "bytes_in"), Built: o.sum(site.Farm, "events_built"), Parked: o.sum(site.Farm, "events_parked"),
		StageTwo: o.sum(site.Farm, "stage2_events"), Saved: o.sum(site.Farm, "events_saved"),
		Unjudged: o.sum(site.Farm, "events_unjudged"), Incomplete: o.sum(site.Farm, "events_incomplete"), Debug: max(o.sum(site.Farm, "events_failed"), o.sum(site.Farm, "events_debug")),
		Streams: o.rates(site.Farm, "stream_saved"), Prescaled: o.rates(site.Farm, "stream_prescaled"),
		Unexamined: o.rates(site.Farm, "stream_unexamined"), Boards: o.boardRates("board_incomplete"),
		KeptBytes: o.sum(site.Farm, "bytes_kept"), StreamBytes: o.rates(site.Farm, "stream_bytes"), Summaries: o.rates(site.Farm, "stream_summaries"),
	}
	for _, name := range streams {
		r.Streams[name] += 0
	}
	var inputs []float64
	for _, p := range o.live(site.Readout) {
		r.Known = r.Known || p.measured
		inputs = append(inputs, p.rate("events_in")+p.rate("overflow_events"))
		r.Spilled = max(r.Spilled, p.rate("spilled_events")) // readouts spill their parts of mostly the same events
	}
	r.Input = inputRate(inputs)
	o.Rates = r
}

func (o *observation) addSpace() {
	for n, p := range o.live(site.Store) {
		if n.Standing != model.Present {
			continue
		}
		o.Space.Bytes += int64(p.gauge("disk_bytes"))
		o.Space.FreeBytes += int64(p.gauge("disk_free_bytes"))
		if fullInS := p.gauge("disk_full_in_s"); fullInS > 0 && (o.Space.FullInS == 0 || fullInS < o.Space.FullInS) {
			o.Space.FullInS, o.Space.FirstFull = fullInS, n.Name
		}
	}
}
