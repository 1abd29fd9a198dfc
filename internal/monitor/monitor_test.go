package monitor

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// BenchmarkLook is what one status costs the leader of a production site.
func BenchmarkLook(b *testing.B) {
	s, metrics := &site.Site{}, telemetry.NewSet()
	for role, count := range map[site.Role]int{site.Readout: 480, site.Farm: 2000, site.Store: 60, site.Control: 5} {
		for i := range count {
			s.Nodes = append(s.Nodes, site.Node{Role: role, Index: i, Rack: i % 40})
		}
	}
	for i := range 20 {
		metrics.Counter(fmt.Sprint("counter_", i)).Add(1)
		metrics.Counter(fmt.Sprint("stream_saved/", i)).Add(1)
		for value := int64(1000); value < 1e6 && i < 7; value += value / 20 {
			metrics.Histogram(fmt.Sprint("histogram_", i)).Record(value, 1)
		}
	}
	m := must(Open(Config{Site: s}, func(string) ([]byte, error) { return nil, nil }, time.Now()))
	var members []Member
	for _, n := range s.Nodes {
		members = append(members, Member{Node: n, Standing: model.Present})
	}
	report := metrics.Report()
	for b.Loop() {
		b.StopTimer()
		for _, n := range s.Nodes {
			m.Hear(nodeapi.Heartbeat{Node: n, Ready: true, Metrics: report}, time.Now())
		}
		b.StartTimer()
		m.look(Snapshot{Status: model.Status{Time: time.Now()}, Members: members})
	}
}
