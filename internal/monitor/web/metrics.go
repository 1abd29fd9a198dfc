package web

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

// metricsHandler exports the whole cluster, so Prometheus scrapes a few control
// members and not thousands of nodes. A stale status exports nothing but that fact.
func metricsHandler(status *source[model.Status], lines *source[[]model.LineRate]) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{status, lines})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

type collector struct {
	status *source[model.Status]
	lines  *source[[]model.LineRate]
}

// Describe declares nothing, since the series follow the nodes and streams.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect exports the latest status.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	out, last := exporter(metrics), c.status.latest()
	up := last.fresh()
	out.gauge("control_up", "Whether a control leader answers this member.", flag(up))
	if up {
		out.flow(last.answer)
		out.costs(last.answer.Costs)
		out.margins(last.answer)
		out.transfer(last.answer)
		out.alarms(last.answer)
		out.run(last.answer)
		out.fills(last.answer.Fills)
		out.nodes(last.answer)
		if lines := c.lines.latest(); lines.fresh() && last.answer.Rates.Known {
			out.lines(lines.answer)
		}
	}
}

type exporter chan<- prometheus.Metric

// gauge exports a level; labels are names and values in turn.
func (out exporter) gauge(name, help string, value float64, labels ...string) {
	out.export(prometheus.GaugeValue, name, help, value, labels)
}

// counter exports a total that only rises, or starts again from zero.
func (out exporter) counter(name, help string, value float64, labels ...string) {
	out.export(prometheus.CounterValue, name+"_total", help, value, labels)
}

func (out exporter) export(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("kestrel_"+name, help, nil, fixed), kind, value); err == nil {
		out <- metric
	}
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (out exporter) flow(s model.Status) {
	r := s.Rates
	if !r.Known {
		return
	}
	out.gauge("live_time_ratio", "Share of events that are neither dead time nor incomplete, over the last few seconds.", s.LiveTime.Now)
	for stage, perS := range map[string]float64{
		"input": r.Input, "built": r.Built, "parked": r.Parked, "stage2": r.StageTwo,
		"saved": r.Saved, "spilled": r.Spilled, "dead_time": r.DeadTime, "incomplete": r.Incomplete, "debug": r.Debug, "unjudged": r.Unjudged,
	} {
		out.gauge("events_per_second", "Events through each stage, over the last few seconds.", perS, "stage", stage)
	}
	out.gauge("input_bytes_per_second", "Bytes into all readouts.", r.InputBytes)
	out.gauge("kept_bytes_per_second", "Bytes of saved events and summaries, before compression.", r.KeptBytes)
	for stream, perS := range r.Streams {
		out.gauge("stream_events_per_second", "Events saved to each stream.", perS, "stream", stream)
		out.gauge("stream_summaries_per_second", "Events of which each stream keeps a summary.", r.Summaries[stream], "stream", stream)
		out.gauge("stream_bytes_per_second", "Bytes that each stream keeps, before compression.", r.StreamBytes[stream], "stream", stream)
		out.gauge("stream_drops_per_second", "Events that prescales dropped from each stream.", r.Prescaled[stream], "stream", stream)
		out.gauge("stream_unexamined_per_second", "Events that prescales kept each stream's lines from seeing.", r.Unexamined[stream], "stream", stream)
	}
	for board, perS := range r.Boards {
		out.gauge("board_incomplete_per_second", "Events that lack a board's fragment.", perS, "board", board)
	}
}

func (out exporter) lines(lines []model.LineRate) {
	for _, l := range lines {
		for stage, perS := range map[string]float64{"stage1": l.Passed, "usual": l.Usual, "saved": l.Saved} {
			if stage == "usual" && l.Learning {
				continue
			}
			out.gauge("line_events_per_second", "Events that each line passes in stage one, usually passes there, and saves.", perS, "line", l.Name, "stage", stage)
		}
		if l.Shown() != "" {
			out.gauge("line_state", "A line that is hot, dead, unknown or off.", 1, "line", l.Name, "state", string(l.Shown()))
		}
	}
}

func (out exporter) costs(c model.Costs) {
	out.gauge("judging_cores", "Cores that both stages keep busy, over the last few seconds.", c.Cores)
	for kind, list := range map[string][]model.Cost{"algorithm": c.Algorithms, "line": c.Lines, "owner": c.Owners} {
		for _, cost := range list {
			out.gauge(kind+"_cores", "Cores that each of the dearest "+kind+"s keeps busy.", cost.Cores, kind, cost.Name)
		}
	}
}

func (out exporter) margins(s model.Status) {
	for _, l := range s.Loads {
		out.gauge("load_ratio", "Share of each resource that the beam needs with nothing shed. It is above 1 under overload.", l.Need(), "resource", string(l.Resource))
	}
	if b := s.Bottleneck; b != nil {
		out.gauge("bottleneck_load_ratio", "Load of the scarcest resource, with the nodes that set its limit.", b.Need(), "resource", string(b.Resource), "nodes", view.SomeOf(b.Nodes))
	}
	out.gauge("masked_boards", "Boards that are out of the detector.", float64(s.Masked.Len()))
	res := s.Residence
	for of, ms := range map[string]float64{"p50": res.P50, "p99": res.P99, "max": res.Max, "oldest": res.Oldest, "limit": res.Limit} {
		out.gauge("residence_seconds", "Time from a collision to the freeing of its readout memory.", ms/1000, "of", of)
	}
	out.gauge("buffer_bytes", "Room for parked events.", float64(s.Buffer.Bytes))
	out.gauge("buffer_fill_ratio", "Share of the room in use, on the racks that a write needs.", s.Buffer.Fill)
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
}

func (out exporter) transfer(s model.Status) {
	if s.Transfer == nil {
		return
	}
	out.gauge("transfer_freeable_blocks", "Complete blocks that are at every destination, and that the site has yet to free.", float64(s.Transfer.FreeableBlocks))
	for _, d := range s.Transfer.Destinations {
		out.gauge("transfer_waiting_blocks", "Closed blocks that have yet to be copied to a destination.", float64(d.WaitingBlocks), "destination", d.URL)
		out.gauge("transfer_behind_seconds", "An estimate of how long the oldest of those has waited.", d.BehindS, "destination", d.URL)
	}
}

func (out exporter) alarms(s model.Status) {
	for _, a := range s.Alarms {
		out.gauge("alarm", "An alarm that the control room shows.", 1, "name", a.Name, "severity", string(a.Severity))
		out.gauge("alarm_acknowledged", "Whether an operator has seen it.", flag(a.AcknowledgedBy != ""), "name", a.Name)
		for _, p := range a.Parties {
			out.gauge("alarm_party", "What is at fault in an alarm.", 1, "name", a.Name, "kind", string(p.Kind), "party", p.Name)
		}
	}
}

func (out exporter) run(s model.Status) {
	out.gauge("menu_info", "The menu in force.", 1, "name", s.MenuName, "version", s.Menu)
	if s.Run == nil {
		return
	}
	out.gauge("run_number", "The newest run.", float64(s.Run.Number))
	out.gauge("run_active", "Whether it still takes beam.", flag(!s.Run.Ended))
	out.gauge("run_live_time_ratio", "Share of its events that are not dead time, incomplete or masked.", s.LiveTime.Run)
	t, run := s.Run.Totals, strconv.Itoa(int(s.Run.Number))
	for outcome, n := range map[string]uint64{"rejected": t.Rejected, "saved": t.Saved, "dead_time": t.DeadTime, "incomplete": t.Incomplete, "debug": t.Debug} {
		out.counter("run_events", "Events in its closed blocks. Incomplete ones are among the rejected, debug among the saved.", float64(n), "run", run, "outcome", outcome)
	}
	// These are gauges because they may fall: a whole result beats a provisional loss.
	for cause, n := range map[string]uint64{"dead_time": s.DeadTimeEvents, "incomplete": s.IncompleteEvents, "masked": s.MaskedEvents} {
		out.gauge("run_lost_events", "Events that it has lost so far, in open blocks too.", float64(n), "cause", cause)
	}
	for cause, streams := range map[string]map[string]uint64{"prescaled": s.PrescaledEvents, "unexamined": s.UnexaminedEvents} {
		for stream, n := range streams {
			out.gauge("run_shed_events", "Events that prescales have cost each stream so far, in open blocks too.", float64(n), "cause", cause, "stream", stream)
		}
	}
}

func (out exporter) fills(fills []model.FillRecord) {
	for i, f := range fills {
		if i == 0 {
			out.gauge("fill_number", "The newest fill.", float64(f.Fill))
		}
		fill := strconv.Itoa(int(f.Fill))
		out.gauge("fill_events", "Collisions in each of the last few fills.", float64(f.Events), "fill", fill)
		out.gauge("fill_recorded_ratio", "Share of a fill's events that are not dead time, incomplete or masked.", f.Recorded, "fill", fill)
		out.gauge("fill_exact", "Whether a fill's figures are exact. They are estimates until all its blocks have closed.", flag(f.Exact), "fill", fill)
		for cause, n := range map[string]uint64{"dead_time": f.DeadTime, "incomplete": f.Incomplete, "masked": f.Masked, "uncounted": f.Uncounted} {
			out.gauge("fill_lost_events", "Events of a fill that were not judged with the whole detector.", float64(n), "fill", fill, "cause", cause)
		}
		for cause, streams := range map[string]map[string]uint64{"prescaled": f.Prescaled, "unexamined": f.Unexamined, "unexamined_lines_off": f.LinesOff} {
			for stream, n := range streams {
				out.gauge("fill_shed_events", "Events of a fill that one stream has lost.", float64(n), "fill", fill, "cause", cause, "stream", stream)
			}
		}
	}
}

// nodeMetrics gives each of a node's figures a metric of its own, in a base unit.
var nodeMetrics = []struct {
	figure, name, help string
	scale              float64
	export             func(out exporter, name, help string, value float64, labels ...string)
}{
	{"events_in", "readout_events", "Events that a readout has taken.", 1, exporter.counter},
	{"memory_fill", "readout_memory_fill_ratio", "Share of its memory in use.", 1, exporter.gauge},
	{"spill_fill", "readout_spill_fill_ratio", "Share of its spill in use.", 1, exporter.gauge},
	{"oldest_age_ms", "readout_oldest_event_seconds", "Age of the oldest event that it holds.", 1e-3, exporter.gauge},
	{"events_built", "farm_built_events", "Events that a farm node has built.", 1, exporter.counter},
	{"stage2_events", "farm_stage2_events", "Events that it has judged in stage two.", 1, exporter.counter},
	{"bytes_written", "store_written_bytes", "Bytes that a store has written.", 1, exporter.counter},
	{"damaged_segments", "store_damaged_segments", "Files that it has found damaged.", 1, exporter.counter},
	{"buffer_fill", "store_buffer_fill_ratio", "Share of its room for parked events in use.", 1, exporter.gauge},
	{"disk_bytes", "store_size_bytes", "Size of its disk.", 1, exporter.gauge},
	{"disk_free_bytes", "store_free_bytes", "What it may still write.", 1, exporter.gauge},
}

func (out exporter) nodes(s model.Status) {
	for _, n := range s.Nodes {
		out.gauge("node_up", "Whether control hears from the node.", flag(n.Alive),
			"node", n.Name, "role", string(n.Role), "rack", strconv.Itoa(n.Rack), "standing", string(n.Standing))
		for _, m := range nodeMetrics {
			if value, ok := n.Metrics[m.figure]; ok {
				m.export(out, m.name, m.help, value*m.scale, "node", n.Name)
			}
		}
	}
}
