package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// disputeShownFor is how long the alarm outlasts the last disputed event. A difference in a rare branch of an algorithm
// shows only now and then, and the crew must not miss it.
const disputeShownFor = 10 * time.Minute

// disputeAlarm names the pairs of farm nodes on which stage one gave different answers for the same events.
func disputeAlarm(o *observation) {
	var pairs []string
	var total int64
	involved := map[string]int64{} // events, by node
	for n, p := range o.live(site.Farm) {
		for _, builder := range p.flags(model.LastDispute) {
			if last := time.Unix(int64(p.gauge(telemetry.Labelled(model.LastDispute, builder))), 0); o.Time.Sub(last) > disputeShownFor {
				continue
			}
			events := p.last.Metrics.Counters[telemetry.Labelled(model.DisputedEvents, builder)]
			total, involved[n.Name], involved[builder] = total+events, involved[n.Name]+events, involved[builder]+events
			pairs = append(pairs, builder+" then "+n.Name)
		}
	}
	if len(pairs) == 0 {
		return
	}
	delete(involved, model.UnknownBuilder)
	// One faulty node disagrees with all the others, so it is in the most disputes.
	nodes := slices.SortedFunc(maps.Keys(involved), func(a, b string) int { return cmp.Or(cmp.Compare(involved[b], involved[a]), cmp.Compare(a, b)) })
	o.raise(model.Alarm{
		Name: "stage_one_disputed", Severity: model.Critical, Size: float64(total), Parties: model.Parties(model.PartyNode, nodes...),
		Message: fmt.Sprintf("Stage one gave another answer when it was run again, on %d events: %s", total, someOf(pairs)),
		Action: "Those events are saved to debug, but a wrong node may be rejecting others unseen. Compare the programs, model files and processors of these nodes, " +
			"beginning with " + nodes[0] + ". `kestrel stage2 hold` keeps the backlog undecided meanwhile, and `kestrel replay --stream debug` shows which answer a program gives.",
	})
}

// unrepeatableAlarm names the releases that gave two answers for one event on the same node.
func unrepeatableAlarm(o *observation) {
	var total int64
	var releases, nodes []string
	for n, p := range o.live(site.Farm) {
		for _, release := range p.flags(model.LastUnrepeatable) {
			if last := time.Unix(int64(p.gauge(telemetry.Labelled(model.LastUnrepeatable, release))), 0); o.Time.Sub(last) <= disputeShownFor {
				total += p.last.Metrics.Counters[telemetry.Labelled(model.UnrepeatableEvents, release)]
				releases, nodes = append(releases, release), append(nodes, n.Name)
			}
		}
	}
	if len(releases) == 0 {
		return
	}
	slices.Sort(releases)
	o.raise(model.Alarm{
		Name: "release_unrepeatable", Severity: model.Critical, Size: float64(total),
		Message: fmt.Sprintf("Release %s gave another answer on %d events of a small sample that was judged again, on %s",
			someOf(slices.Compact(releases)), total, someOf(slices.Compact(nodes))),
		Action: "It may be rejecting events that it should keep. Those nodes' logs name the lines. Look for code that reads a clock, random numbers " +
			"or other events, and switch to a release that does not. If only one node is ever named, test its memory. `kestrel stage2 hold` keeps the backlog undecided meanwhile.",
	})
}
