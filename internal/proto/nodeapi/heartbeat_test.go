package nodeapi

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestMetricsArePackedOnlyOnceALeaderHasAnnouncedSiteVersion3(t *testing.T) {
	dir := t.TempDir()
	createErr := credentials.Create(dir)
	creds, err := credentials.Load(dir, credentials.Node)
	if err = errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	listener, err := link.ListenTLS("127.0.0.1:0", creds.ServerTLS())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	var version atomic.Int64
	heard := make(chan Heartbeat, 1)
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var beat Heartbeat
			_ = json.NewDecoder(r.Body).Decode(&beat)
			heard <- beat
			rpc.Announce(w.Header(), siteversion.Notice{Version: siteversion.Version(version.Load()), Ledger: "L"})
			w.WriteHeader(http.StatusNoContent)
		}))
	}()
	leader := site.Node{Role: site.Control, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port - 1}
	client := NewClient(&site.Site{Nodes: []site.Node{leader}}, creds, site.Node{})
	defer client.Close()
	for i, announced := range []int64{2, 2, 3, 3} {
		version.Store(announced)
		orders, err := client.Heartbeat(t.Context(), Heartbeat{Metrics: telemetry.Snapshot{Counters: map[string]int64{"bytes_in": 7}}})
		if orders != nil || err != nil {
			t.Fatal(orders, err)
		}
		beat := <-heard
		if packed := i == 3; (beat.PackedMetrics != nil) != packed || (beat.Metrics.Counters == nil) != packed {
			t.Errorf("heartbeat %d is %+v", i, beat)
		}
		if err := beat.Unpack(); err != nil || beat.Metrics.Counters["bytes_in"] != 7 {
			t.Errorf("heartbeat %d has %+v, %v", i, beat.Metrics, err)
		}
	}
}
