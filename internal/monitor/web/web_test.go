package web

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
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
func production() model.Status {
	metrics := telemetry.NewSet()
	metrics.Histogram("dimuon_mass_mev").Record(3097, 500)
	metrics.Histogram("dimuon_mass_mev").Record(91188, 40)
	s := model.Status{
		Leader: "control-1", Run: &model.RunInfo{Run: model.Run{Number: 7}}, Menu: "0123456789abcdef", MenuName: markup,
		Alarms:   []model.Alarm{{Name: "farm_silent", Severity: model.Warning, Message: markup, Action: "Use `kestrel node retire`.", Parties: model.Parties(model.PartyNode, "farm-17")}},
		Rates:    model.Rates{Known: true, Input: 30e6, Streams: map[string]float64{markup: 1, "muons": 2000}, Boards: map[string]float64{"7": 3}},
		LiveTime: model.LiveTime{Now: 1, Run: 1}, Masked: parcel.SetOf(9, 10),
		DimuonMeV: metrics.Histogram("dimuon_mass_mev").Distribution(),
		Loads:     []model.Load{{Resource: model.ReadoutResource, Nodes: []string{"readout-12"}, Load: 0.82}, {Resource: model.FarmResource, Load: 0.4}},
	}
	s.Bottleneck = &s.Loads[0]
	s.Fills = []model.FillRecord{{Fill: 6, Events: 1000, Recorded: 0.63, Losses: model.Losses{Masked: 370, Prescaled: map[string]uint64{markup: 5}}}}
	for role, count := range map[site.Role]int{site.Readout: 480, site.Farm: 2000, site.Store: 60, site.Control: 5} {
		for i := range count {
			n := model.NodeStatus{
				Name: fmt.Sprintf("%s-%d", role, i), Role: role, Host: markup, Rack: i % 40, Standing: model.Present,
				Alive: role != site.Farm || i%40 != 17, Metrics: map[string]float64{"buffer_fill": 0.5, "events_in": 9, "damaged_segments": 1},
			}
			if n.Ready = n.Alive; role == site.Readout {
				n.FirstBoard, n.Boards = i, 1
			}
			s.Nodes = append(s.Nodes, n)
		}
	}
	return s
}

// leader answers with the status that it holds, or not at all, and notes what it is told to do.
type leader struct {
	atomic.Pointer[model.Status]
	orders  chan string
	lines   int
	revoked atomic.Bool
	// noMenu means that none of the stored menus is in force.
	noMenu bool
	// past, if set, is the history of every span.
	past *model.Past
}

func newLeader(s model.Status) *leader {
	l := &leader{orders: make(chan string, 100), lines: 4096}
	l.Store(&s)
	return l
}

func (l *leader) Status(context.Context) (model.Status, error) {
	if l.revoked.Load() {
		return model.Status{}, rpc.ErrForbidden.With("the credentials of ada are revoked")
	}
	if s := l.Load(); s != nil {
		return *s, nil
	}
	return model.Status{}, rpc.ErrUnavailable
}

func (l *leader) Past(_ context.Context, span time.Duration) (model.Past, error) {
	if l.past != nil {
		return *l.past, nil
	}
	now := time.Now()
	past := model.Past{
		Time: now, Span: span, Step: span / 240, Runs: []model.RunInfo{{Run: model.Run{Number: 7, Period: model.Period{Start: now.Add(-11 * time.Hour)}}}},
		Changes: []model.Change{{Time: now.Add(-time.Minute), Action: "menu switch", Detail: markup, Who: "ada"}},
	}
	if span > time.Hour {
		past.Alarms = []model.AlarmRecord{{Alarm: model.Alarm{Name: "dead_time", Severity: model.Critical, Since: now.Add(-9 * time.Hour)}, Ended: now.Add(-8 * time.Hour)}}
	}
	for at := now.Add(-span); at.Before(now); at = at.Add(past.Step) {
		past.Points = append(past.Points, model.TrendPoint{Time: at, Figures: map[string]model.Extent{"input": {2e7, 3e7}}})
	}
	return past, nil
}

func (l *leader) Lines(context.Context) (lines []model.LineRate, _ error) {
	for i := range max(l.lines, 7) {
		lines = append(lines, model.LineRate{Name: fmt.Sprint("line_", i), Passed: float64(i), Usual: float64(i)})
	}
	lines[5].State, lines[6].State, lines[6].Name = model.LineDead, model.LineHot, markup
	lines[3].Name, lines[4].Name = "photon_20", "diphoton"
	return lines, nil
}

func (l *leader) Menus(context.Context) ([]model.Menu, error) {
	return []model.Menu{{Version: "old", Name: "cosmics", Off: []string{"z"}, AddedBy: "ada", Added: time.Date(2030, 3, 15, 12, 0, 0, 0, time.UTC)}, {Version: "new", Name: markup, InForce: !l.noMenu}}, nil
}

func (l *leader) StartRun(_ context.Context, r userapi.StartRun) (model.Run, error) {
	if r.Next {
		l.orders <- "next " + r.Token
		return model.Run{Number: 8}, nil
	}
	l.orders <- fmt.Sprint("start ", r.Menu, " ", r.External, " ", r.Partial)
	return model.Run{Number: 8}, nil
}

func (l *leader) StopRun(_ context.Context, run ids.Run) (model.Run, error) {
	l.orders <- fmt.Sprint("stop ", run)
	return model.Run{}, nil
}

func (l *leader) SwitchMenu(_ context.Context, version string) (model.Menu, error) {
	l.orders <- "switch " + version
	return model.Menu{}, rpc.ErrConflict.With("farm-3 cannot run it")
}

func (l *leader) MaskBoards(_ context.Context, m userapi.MaskBoards) (model.Mask, error) {
	l.orders <- fmt.Sprint("mask ", m.Boards, " ", m.Masked)
	return model.Mask{}, nil
}

func (l *leader) Acknowledge(_ context.Context, name string) error {
	l.orders <- "acknowledge " + name
	return nil
}

func config(l *leader, creds *credentials.Set) Config {
	s := &site.Site{Nodes: []site.Node{{Role: site.Control, Host: "127.0.0.2", Port: 11300}, {Role: site.Control, Index: 1, Host: "127.0.0.3", Port: 11300}}}
	return Config{Site: s, Credentials: creds, Control: l, Log: slog.Default()}
}

func load(t *testing.T, dir string, role credentials.Role) *credentials.Set {
	must(t, credentials.Create(dir, "127.0.0.1"))
	creds, err := credentials.Load(dir, role)
	must(t, err)
	return creds
}

// startOwn serves as `kestrel room` does, until the test ends or stop is called.
func startOwn(t *testing.T, l *leader, role credentials.Role) (url string, stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	c, ready, done := config(l, load(t, t.TempDir(), role)), make(chan string), make(chan error)
	go func() { done <- ServeOwn(ctx, 0, c, func(url string) { ready <- url }) }()
	t.Cleanup(func() { must(t, <-done) })
	return <-ready, stop
}

// onLoopback is what a control node serves there.
func onLoopback(t *testing.T, l *leader) http.Handler {
	c := config(l, &credentials.Set{})
	return newHandler(t.Context(), c, c.byCertificate)
}

func request(handler http.Handler, method, url string) (int, string) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, url, strings.NewReader(`{"run": 7}`))
	r.Header.Set("Content-Type", "application/json")
	handler.ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

func TestEndpoints(t *testing.T) {
	electing := production()
	electing.Rates.Known = false
	up, down, unknown := onLoopback(t, newLeader(production())), onLoopback(t, new(leader)), onLoopback(t, newLeader(electing))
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
		{up, "GET", "http://localhost/metrics", 200, `kestrel_alarm_party{kind="node",name="farm_silent",party="farm-17"} 1`},
		{up, "GET", "http://localhost/metrics", 200, "# TYPE kestrel_run_events_total counter"},
		{up, "GET", "http://localhost/metrics", 200, `kestrel_bottleneck_load_ratio{nodes="readout-12",resource="readout"} 0.82`},
		{up, "GET", "http://localhost/metrics", 200, `kestrel_load_ratio{resource="farm"} 0.4`},
		{up, "GET", "http://localhost/metrics", 200, `kestrel_line_events_per_second{line="line_1234",stage="stage1"} 1234`},
		{up, "POST", "http://localhost/view.json", 405, ""},
		{up, "POST", "http://localhost/do/stop", 403, "operator's credentials"},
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
	if _, body := request(unknown, "GET", "http://localhost/metrics"); strings.Contains(body, "per_second") {
		t.Error("rates that are not known are exported")
	}
}

func TestMetricsFollowPrometheusConventions(t *testing.T) {
	l := newLeader(production())
	l.lines = 10 // the linter compares every two series of a family
	_, exported := request(onLoopback(t, l), "GET", "http://localhost/metrics")
	problems, err := promlint.New(strings.NewReader(exported)).Lint()
	if err != nil || len(problems) > 0 {
		t.Fatal(problems, err)
	}
	for _, series := range []string{`kestrel_fill_recorded_ratio{fill="6"} 0.63`, `kestrel_fill_lost_events{cause="masked",fill="6"} 370`, `kestrel_fill_exact{fill="6"} 0`} {
		if !strings.Contains(exported, series) {
			t.Errorf("%s is not exported", series)
		}
	}
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	must(t, err)
	_, exported := request(onLoopback(t, newLeader(production())), "GET", "http://localhost/metrics")
	for _, name := range regexp.MustCompile(`kestrel_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(exported, "# TYPE "+name+" ") {
			t.Errorf("%s is not exported", name)
		}
	}
}

// call makes a request, which is a POST that stops run 7 if the path is an action's.
func call(client *http.Client, url string, headers ...string) int {
	method := http.MethodGet
	if strings.Contains(url, "/do/") {
		method = http.MethodPost
	}
	r, _ := http.NewRequest(method, url, strings.NewReader(`{"run": 7}`))
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.Do(r)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

func TestACertificateSaysWhatItsHolderMayDo(t *testing.T) {
	dir, l := t.TempDir(), newLeader(production())
	c := config(l, load(t, dir, credentials.Node))
	listener, err := link.ListenTLS("127.0.0.1:0", c.Credentials.WebTLS())
	must(t, err)
	done := make(chan error)
	go func() { done <- serve(t.Context(), c, listener, c.byCertificate) }()
	t.Cleanup(func() { must(t, <-done) })
	browser := func(role credentials.Role, certified bool) *http.Client {
		config := load(t, dir, role).ClientTLS()
		config.ServerName = "" // a browser checks the host's own name
		if !certified {
			config.Certificates = nil
		}
		transport := &http.Transport{TLSClientConfig: config}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	nobody, reader, operator := browser(credentials.Reader, false), browser(credentials.Reader, true), browser(credentials.Operator, true)
	view, stop := "https://"+listener.Addr().String()+"/view.json", "https://"+listener.Addr().String()+"/do/stop"
	for name, codes := range map[string][2]int{
		"nobody looks":        {call(nobody, view), 0},
		"a reader looks":      {call(reader, view), 200},
		"a reader stops":      {call(reader, stop), 403},
		"another site":        {call(operator, stop, "Sec-Fetch-Site", "cross-site"), 403},
		"a neighbouring site": {call(operator, stop, "Sec-Fetch-Site", "same-site"), 403},
		"an old browser":      {call(operator, stop, "Origin", "https://elsewhere.example"), 403},
		"a form":              {call(operator, stop, "Content-Type", "text/plain"), 403},
		"an operator stops":   {call(operator, stop, "Sec-Fetch-Site", "same-origin"), 200},
	} {
		if codes[0] != codes[1] {
			t.Errorf("%s: status %d, want %d", name, codes[0], codes[1])
		}
	}
	c.Credentials.Revoke([]string{"operator"})
	if got := [...]int{call(operator, view), call(operator, stop), call(reader, view)}; got != [...]int{403, 403, 200} {
		t.Errorf("with the operator revoked, open connections give %v", got)
	}
	if len(l.orders) != 1 {
		t.Errorf("%d orders reached control", len(l.orders))
	}
	if url := URL(site.Node{Host: "control0.example", Port: 11300}); url != "https://control0.example:11303/" {
		t.Errorf("URL is %s", url)
	}
}

func TestOnesOwnRoomNeedsItsSecret(t *testing.T) {
	for role, want := range map[credentials.Role]int{credentials.Operator: 200, credentials.Reader: 403} {
		url, _ := startOwn(t, newLeader(production()), role)
		root, secret, _ := strings.Cut(url, "#")
		client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		got := [...]int{
			call(client, root+"view.json"), call(client, root+"do/stop", "Authorization", "Bearer "),
			call(client, root+"view.json", "Authorization", "Bearer "+secret), call(client, root+"do/stop", "Authorization", "Bearer "+secret),
		}
		if got != [...]int{403, 403, 200, want} {
			t.Errorf("a %s's room answers %v", role, got)
		}
	}
}

func TestAStopOfARunThatAnotherHasFollowedSaysThatTheBeamGoesOn(t *testing.T) {
	followed := production()
	followed.Run.Number = 8
	url, _ := startOwn(t, newLeader(followed), credentials.Operator)
	root, secret, _ := strings.Cut(url, "#")
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	if code := call(client, root+"do/stop", "Authorization", "Bearer "+secret); code != http.StatusConflict {
		t.Errorf("the stop of run 7 is answered with %d while run 8 takes beam", code)
	}
}
