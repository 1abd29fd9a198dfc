package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// shownMetrics is what the list of nodes gives for each, kept short since a site
// has thousands.
var shownMetrics = map[site.Role]struct{ gauges, rates []string }{
	site.Readout: {[]string{"memory_fill", "spill_fill", "oldest_age_ms", "uncalled_s"}, []string{"events_in"}},
	site.Farm:    {nil, []string{"events_built", "stage2_events"}},
	site.Store:   {[]string{"buffer_fill"}, []string{"bytes_written"}},
}

func (l *leader) status(c caller, _ api.None) (api.Status, error) {
	var members []ledger.Member
	status, err := durably(l, c, func(book *ledger.Ledger, now time.Time) (api.Status, error) {
		members = book.Members()
		return book.Status(now), nil
	})
	if err != nil {
		return status, err
	}
	status.Leader = l.name
	status.Residence.Limit = float64(l.site.Scenario.ReadoutBuffer.Milliseconds())
	pulses := l.roster.pulses(members)
	addNodes(&status, members, pulses, l.roster.began)
	if status.Run != nil {
		status.DeadTimeEvents = max(status.DeadTimeEvents, l.roster.deadTimeIn(status.Run.Number))
	}
	l.apply(func(book *ledger.Ledger, _ time.Time) {
		status.Alarms = alarms(&observation{Status: &status, ledger: book, pulses: pulses})
	})
	return status, nil
}

// addNodes adds all that comes from heartbeats.
func addNodes(status *api.Status, members []ledger.Member, pulses []pulse, began time.Time) {
	var residence telemetry.Distribution
	for i, p := range pulses {
		node := describeNode(members[i], p, status.Time, began)
		status.Nodes = append(status.Nodes, node)
		if p.last.Heartbeat == nil {
			continue
		}
		metrics := p.last.Metrics
		if node.Alive {
			addRates(&status.Rates, p)
			residence = residence.Plus(metrics.Histograms["residence_us"].Since(p.base.Metrics.Histograms["residence_us"]))
		} else {
			metrics.Gauges = nil // its totals still hold, but its levels do not
		}
		status.Metrics.Merge(metrics)
	}
	const usPerMs = 1000.0
	status.Residence.P50 = float64(residence.Quantile(0.5)) / usPerMs
	status.Residence.P99 = float64(residence.Quantile(0.99)) / usPerMs
	status.Residence.Max = float64(status.Metrics.Histograms["residence_us"].Max) / usPerMs
	status.Residence.Oldest = status.Metrics.Gauges["oldest_age_ms"]
}

func describeNode(m ledger.Member, p pulse, now, began time.Time) api.NodeStatus {
	node := api.NodeStatus{
		Name: m.Node.Name(), Role: m.Node.Role, Host: m.Node.Host, Rack: m.Node.Rack, Standing: m.Standing,
		Alive: p.alive(now), SilentS: now.Sub(began).Seconds(), Segments: m.Segments,
	}
	if p.last.Heartbeat != nil {
		node.SilentS = max(now.Sub(p.last.at).Seconds(), 0)
	}
	if !node.Alive {
		return node
	}
	node.Ready, node.Metrics = p.last.Ready, map[string]float64{}
	for _, name := range shownMetrics[node.Role].gauges {
		node.Metrics[name] = p.last.Metrics.Gauges[name]
	}
	for _, name := range shownMetrics[node.Role].rates {
		node.Metrics[name+"_per_s"] = p.rate(name)
	}
	return node
}

// addRates adds one node's share. Every readout sees every event, so for their
// counts of events the highest stands for all.
func addRates(rates *api.Rates, p pulse) {
	rates.Input = max(rates.Input, p.rate("events_in"))
	rates.DeadTime = max(rates.DeadTime, p.rate("dead_time_events"))
	rates.Spilled = max(rates.Spilled, p.rate("spilled_events"))
	rates.InputBytes += p.rate("bytes_in")
	rates.Built += p.rate("events_built")
	rates.Parked += p.rate("events_parked")
	rates.StageTwo += p.rate("stage2_events")
}
