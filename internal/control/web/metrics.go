package web

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"valmont.example/kestrel/internal/proto/api"
)

// metricsHandler exports the whole cluster, so Prometheus scrapes a few control
// members and not thousands of nodes. A stale status exports nothing but that fact.
func metricsHandler(s *source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{s})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

type collector struct{ source *source }

// Describe declares nothing, since the series follow the nodes and streams.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect exports the latest status.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	out, last := exporter(metrics), c.source.latest()
	up := last.fresh()
	out.gauge("control_up", "Whether a control leader answers this member.", flag(up))
	if up {
		out.flow(last.status)
		out.margins(last.status)
		out.run(last.status)
		out.nodes(last.status)
	}
}

type exporter chan<- prometheus.Metric

// gauge exports one value; labels are names and values in turn.
func (out exporter) gauge(name, help string, value float64, labels ...string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	desc := prometheus.NewDesc("kestrel_"+name, help, nil, fixed)
	if metric, err := prometheus.NewConstMetric(desc, prometheus.GaugeValue, value); err == nil {
		out <- metric
	}
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (out exporter) flow(s api.Status) {
	r := s.Rates
	for stage, perS := range map[string]float64{
		"input": r.Input, "built": r.Built, "parked": r.Parked, "stage2": r.StageTwo,
		"saved": r.Saved, "spilled": r.Spilled, "dead_time": r.DeadTime,
	} {
		out.gauge("events_per_second", "Events through each stage, over the last few seconds.", perS, "stage", stage)
	}
	out.gauge("input_bytes_per_second", "Bytes into all readouts.", r.InputBytes)
	for stream, perS := range r.Streams {
		out.gauge("stream_events_per_second", "Events saved to each stream.", perS, "stream", stream)
		out.gauge("stream_drops_per_second", "Events that prescales dropped from each stream.", r.Prescaled[stream], "stream", stream)
	}
}

func (out exporter) margins(s api.Status) {
	res := s.Residence
	for of, ms := range map[string]float64{"p50": res.P50, "p99": res.P99, "max": res.Max, "oldest": res.Oldest, "limit": res.Limit} {
		out.gauge("residence_seconds", "Time from a collision to the freeing of its readout memory.", ms/1000, "of", of)
	}
	out.gauge("buffer_bytes", "Room for parked events.", float64(s.Buffer.Bytes))
	out.gauge("buffer_fill_ratio", "Share of that room in use.", s.Buffer.Fill)
	out.gauge("spill_fill_ratio", "Share of its spill that the fullest readout uses.", s.Metrics.Gauges["spill_fill"])
	out.gauge("prescale_level", "The prescale level in force.", float64(s.Level))
	out.gauge("stage2_held", "Whether an operator holds stage two.", flag(s.Backlog.Held))
	out.gauge("open_blocks", "Blocks with undecided events.", float64(s.Backlog.OpenBlocks))
	out.gauge("oldest_open_block_seconds", "Time since the oldest open block's beam ended.", s.Backlog.OldestOpenS)
	for state, n := range map[string]int{
		"all": s.Storage.Segments, "to_judge": s.Backlog.Segments,
		"under_replicated": s.Storage.UnderReplicated, "unreachable": s.Storage.Unreachable, "gone": s.Storage.Gone,
	} {
		out.gauge("segments", "Segments on the stores. The states overlap.", float64(n), "state", state)
	}
	for _, a := range s.Alarms {
		out.gauge("alarm", "An alarm that the control room shows.", 1, "name", a.Name, "severity", string(a.Severity))
	}
}

func (out exporter) run(s api.Status) {
	out.gauge("menu_info", "The menu in force.", 1, "name", s.MenuName, "version", s.Menu)
	if s.Run == nil {
		return
	}
	out.gauge("run_number", "The newest run.", float64(s.Run.Number))
	out.gauge("run_active", "Whether it still takes beam.", flag(!s.Run.Ended))
	t := s.Run.Totals
	for outcome, n := range map[string]uint64{
		"rejected": t.Rejected, "saved": t.Saved, "dead_time": s.DeadTimeEvents, "incomplete": t.Incomplete, "debug": t.Debug,
	} {
		out.gauge("run_events", "Its events so far. Incomplete ones are among the rejected, debug among the saved.", float64(n), "outcome", outcome)
	}
}

func (out exporter) nodes(s api.Status) {
	for _, n := range s.Nodes {
		out.gauge("node_up", "Whether control hears from the node.", flag(n.Alive),
			"node", n.Name, "role", string(n.Role), "rack", strconv.Itoa(n.Rack), "standing", string(n.Standing))
		for name, value := range n.Metrics {
			out.gauge("node_figure", "A node's own level or rate.", value, "node", n.Name, "figure", name)
		}
	}
}
