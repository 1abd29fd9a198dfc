package monitor

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

type levels = map[string]float64

// observeMachines has one node of the role for each set of gauges, each in a rack of its own.
func observeMachines(role site.Role, nodes ...levels) *observation {
	o := &observation{Status: &model.Status{}}
	for i, gauges := range nodes {
		o.Nodes = append(o.Nodes, model.NodeStatus{Name: fmt.Sprintf("%s-%d", role, i), Role: role, Rack: i, Standing: model.Present, Alive: true})
		o.pulses = append(o.pulses, pulse{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: gauges}}}})
	}
	return o
}

func TestDiskAlarmsNameTheStore(t *testing.T) {
	for want, nodes := range map[string][]levels{
		"": {nil, nil, nil},
		"warning store_full [store-1] Disk full: store-1":                                                            {nil, {"disk_full": 1}, nil},
		"critical store_full [store-0 store-2] Disk full, so events cannot be stored on two racks: store-0, store-2": {{"disk_full": 1}, nil, {"disk_full": 1}},
		"warning store_failing [store-2] Disk refusing writes: store-2":                                              {nil, nil, {"disk_refusing": 1}},
		"warning store_hung [store-2] Disk not answering: store-2":                                                   {nil, nil, {"disk_hung": 1}},
		"warning store_permissions [store-0] Not permitted to read its own files: store-0":                           {{"disk_denied": 1}, nil, nil},
		"warning store_damage [store-0] Damaged or unreadable files found: store-0":                                  {{"disk_damage": 1}, nil, nil},
		"warning scrub_overdue [store-0] Some files have not been read back within scrub_period: store-0":            {{"scrub_overdue": 1}, nil, nil},
		"warning store_filling [store-0] Disk filling, with as little as 1.0 GiB left, or 2h0m0s at this pace: store-0": {
			{"disk_filling": 1, "disk_free_bytes": 1 << 30, "disk_full_in_s": 7200}, nil, nil,
		},
	} {
		o := observeMachines(site.Store, nodes...)
		diskAlarms(o)
		if got := describeRaised(o); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestQuorumNameAndCertificateAlarms(t *testing.T) {
	for want, gauges := range map[string]levels{
		"": {"outside_quorum_s": 1, "ledger_bytes": 1 << 30},
		"warning control_outside_quorum [control-1] Running, but no part of control's quorum: control-1": {"outside_quorum_s": 4},
		"warning credentials_expiring [control-1] Certificates end (prometheus on 2033-05-18), as seen from: control-1": {
			"certificate_ends_at/prometheus": 2e9, "certificate_ends_at/web.pem": 0,
		},
		"warning control_disk [control-1] Control's disk is full, or nearly: control-1":                                   {"ledger_disk_short": 1},
		"warning ledger_large [the control nodes] Control's database has 5.0 GiB, and etcd is made for 8.0 GiB":           {"ledger_bytes": 5 << 30},
		"warning names_unresolved [control-1] DNS gives no address for some of the site's hosts, as seen from: control-1": {"names_unresolved": 1},
	} {
		o := observeMachines(site.Control, nil, gauges, nil)
		quorumAlarms(o)
		nameAlarms(o)
		certificateAlarms(o)
		if got := describeRaised(o); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func describeRaised(o *observation) (text string) {
	for _, a := range o.raised {
		text += fmt.Sprint(a.Severity, " ", a.Name, " ", a.Parties, " ", a.Message)
	}
	return text
}
