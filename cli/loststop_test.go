package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// stopBefore gives `run stop` to a control that loses its first answer, and lists these runs.
func stopBefore(t *testing.T, runs ...model.RunInfo) (said string, err error) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sc, dir := scenario.Default(), t.TempDir()
	sc.Cluster.Control = 1
	s := sitefile.Local(sc, dir)
	must(credentials.Create(s.Credentials))
	must(s.Save(filepath.Join(dir, site.FileName)))
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(err)
	listener, err := link.ListenTLS(s.Of(site.Control)[0].TLSAddr(), creds.ServerTLS())
	must(err)
	var tried atomic.Bool
	ended := model.Run{Number: 1, Period: model.Period{Ended: true}}
	control := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = runs
		if r.URL.Path == userapi.CallStopRun.Path {
			if !tried.Swap(true) {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set(rpc.UnchangedHeader, "1")
			reply = ended
		}
		_ = json.NewEncoder(w).Encode(reply)
	})}
	go func() { _ = control.Serve(listener) }()
	defer func() { _ = control.Close() }()

	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs([]string{"run", "stop", "--dir", dir})
	err = root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestAStopWhoseAnswerWasLostDoesNotDenyItsEffect(t *testing.T) {
	if said, err := stopBefore(t, model.RunInfo{Run: model.Run{Number: 1, Period: model.Period{Ended: true}}}); err != nil || !strings.HasPrefix(said, "run 1 has ended") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestAStopSaysSoIfARecoveryHasLostItsRun(t *testing.T) {
	if said, err := stopBefore(t); err == nil || !strings.Contains(err.Error(), "no longer knows run 1") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestAStopNamesTheTailThatItHasLeft(t *testing.T) {
	stopped := model.RunInfo{Run: model.Run{Number: 1, Period: model.Period{Ended: true}}, Fill: 1}
	tail := model.RunInfo{Run: model.Run{Number: 2, Period: model.Period{Ended: true}}, Fill: 1, Late: true}
	tail.IDs.First, tail.IDs.End = 100, 140
	if said, err := stopBefore(t, stopped, tail); err != nil || !strings.Contains(said, "40 more events after the stop, which are in run 2") {
		t.Errorf("it says %q, %v", said, err)
	}
}
