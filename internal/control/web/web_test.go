package web

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

const markup = `<img src=x onerror="document.title='run'">`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// production is a full-size site with one rack of farm nodes down, whose users
// have put markup in every name that they choose.
func production() api.Status {
	metrics := telemetry.NewSet()
	metrics.Histogram("dimuon_mass_mev").Record(3097, 500)
	metrics.Histogram("dimuon_mass_mev").Record(91188, 40)
	s := api.Status{
		Leader: "control-1", Run: &api.RunInfo{Run: api.Run{Number: 7}}, Menu: "0123456789abcdef", MenuName: markup,
		Alarms:  []api.Alarm{{Name: "farm_silent", Severity: api.Warning, Message: markup, Action: "Restart it."}},
		Rates:   api.Rates{Known: true, Input: 30e6, Streams: map[string]float64{markup: 1, "muons": 2000}},
		Metrics: metrics.Snapshot(),
	}
	for role, count := range map[site.Role]int{site.Readout: 480, site.Farm: 2000, site.Store: 60, site.Control: 5} {
		for i := range count {
			s.Nodes = append(s.Nodes, api.NodeStatus{
				Name: fmt.Sprintf("%s-%d", role, i), Role: role, Host: markup, Rack: i % 40, Standing: api.Present,
				Alive: role != site.Farm || i%40 != 17, Ready: true, Metrics: map[string]float64{"buffer_fill": 0.5},
			})
		}
	}
	return s
}

// leader answers with the status that it holds, or not at all.
type leader struct{ atomic.Pointer[api.Status] }

func newLeader(s api.Status) *leader {
	l := &leader{}
	l.Store(&s)
	return l
}

func (l *leader) status(context.Context) (api.Status, error) {
	if s := l.Load(); s != nil {
		return *s, nil
	}
	return api.Status{}, api.ErrUnavailable
}

// start serves on a listener until the test ends or stop is called.
func start(t *testing.T, l *leader, listener net.Listener) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- serve(ctx, Config{Status: l.status, Log: slog.Default()}, listener) }()
	t.Cleanup(func() { must(t, <-done) })
	return stop
}

func request(handler http.Handler, method, url string) (int, string) {
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequest(method, url, nil))
	return w.Code, w.Body.String()
}

func TestEndpoints(t *testing.T) {
	up := newHandler(&source{ctx: t.Context(), ask: newLeader(production()).status})
	down := newHandler(&source{ctx: t.Context(), ask: new(leader).status})
	for _, c := range []struct {
		handler     http.Handler
		method, url string
		code        int
		want        string
	}{
		{up, "GET", "http://localhost/", 200, "<title>Kestrel"},
		{up, "GET", "http://127.9.9.9:11303/readyz", 200, "ok"},
		{up, "GET", "http://[::1]/metrics", 200, `kestrel_node_up{node="farm-17",rack="17",role="farm",standing="present"} 0`},
		{up, "GET", "http://localhost/metrics", 200, `kestrel_events_per_second{stage="input"} 3e+07`},
		{up, "POST", "http://localhost/view.json", 405, ""},
		{up, "GET", "http://elsewhere.example/view.json", 403, "loopback"},
		{down, "GET", "http://localhost/healthz", 200, "ok"},
		{down, "GET", "http://localhost/readyz", 503, "no control leader"},
		{down, "GET", "http://localhost/view.json", 200, `"view":null`},
		{down, "GET", "http://localhost/metrics", 200, "kestrel_control_up 0"},
	} {
		if code, body := request(c.handler, c.method, c.url); code != c.code || !strings.Contains(body, c.want) {
			t.Errorf("%s %s: %d %.200q, want %d with %q", c.method, c.url, code, body, c.code, c.want)
		}
	}
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	must(t, err)
	_, exported := request(newHandler(&source{ctx: t.Context(), ask: newLeader(production()).status}), "GET", "http://localhost/metrics")
	for _, name := range regexp.MustCompile(`kestrel_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(exported, "# TYPE "+name+" ") {
			t.Errorf("%s is not exported", name)
		}
	}
}

func TestTLSNeedsAReader(t *testing.T) {
	dir := t.TempDir()
	must(t, credentials.Create(dir, "127.0.0.1"))
	node, err := credentials.Load(dir, credentials.Node)
	must(t, err)
	reader, err := credentials.Load(dir, credentials.Reader)
	must(t, err)
	listener, err := link.ListenTLS("127.0.0.1:0", node.ServerTLS())
	must(t, err)
	start(t, newLeader(production()), listener)
	for _, certified := range []bool{true, false} {
		config := reader.ClientTLS()
		config.ServerName = "" // as a browser, which checks the host's own name
		if !certified {
			config.Certificates = nil
		}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		var body []byte
		if response, err := client.Get("https://" + listener.Addr().String() + "/view.json"); err == nil {
			body, _ = io.ReadAll(response.Body)
			must(t, response.Body.Close())
		}
		if strings.Contains(string(body), "Taking data") != certified {
			t.Errorf("with certificate %v: %.100q", certified, body)
		}
	}
	if url := URL(site.Node{Host: "control0.example", Port: 11300}); url != "https://control0.example:11303/" {
		t.Errorf("URL is %s", url)
	}
}
