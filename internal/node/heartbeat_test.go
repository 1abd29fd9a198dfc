package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestANodeIsNotReadyUnderControlOfAnotherRelease(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	e, err := Start(s, s.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = e.Close() }()
	listener, err := link.ListenTLS(s.Of(site.Control)[0].TLSAddr(), e.Credentials.ServerTLS())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	ready := make(chan bool, 100)
	earlier := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var beat nodeapi.Heartbeat
		if json.NewDecoder(r.Body).Decode(&beat) == nil {
			ready <- beat.Ready
		}
		_, _ = io.WriteString(w, `{"version": 1}`)
	})
	running.Go(func() {
		_ = link.ServeHTTP(ctx, &http.Server{Handler: earlier, ReadTimeout: time.Minute}, listener, e.Log)
	})
	running.Go(func() { _ = e.Heartbeats(ctx, nil, func(model.Orders) { t.Error("it obeys") }) })
	for beats := 1; <-ready; beats++ {
		if beats == 10 {
			t.Fatal("it stays ready")
		}
	}
}

// Each call of Heartbeats stands for a process. The second begins after the fill was ordered.
func TestANodeKeepsAFillsTimeThroughARestart(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	e, err := Start(s, s.Of(site.Store)[0])
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = e.Close() }()
	listener, err := link.ListenTLS(s.Of(site.Control)[0].TLSAddr(), e.Credentials.ServerTLS())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var fill atomic.Pointer[model.Fill]
	control := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(model.Orders{Version: 1, Protocol: nodeapi.Protocol, Fill: fill.Load()})
	})
	running.Go(func() {
		_ = link.ServeHTTP(ctx, &http.Server{Handler: control, ReadTimeout: time.Minute}, listener, e.Log)
	})
	run := func(ends func(model.KeptTime) bool) {
		process, end := context.WithCancel(ctx)
		defer end()
		orderFill := func(model.Orders) {
			fill.CompareAndSwap(nil, &model.Fill{Number: 1, Period: model.Period{Start: time.Now().Add(2 * time.Second)}})
		}
		_ = e.Heartbeats(process, nil, orderFill, func(beat *nodeapi.Heartbeat) {
			if ends(beat.KeptTime) {
				end()
			}
		})
	}
	var first, second model.KeptTime
	run(func(kept model.KeptTime) bool { first = kept; return kept.StartNs != 0 })
	run(func(kept model.KeptTime) bool { second = kept; return true })
	if off := second.Beam - time.Since(time.Unix(0, first.StartNs)); first.StartNs == 0 || second.StartNs != first.StartNs || off.Abs() > 5*time.Second {
		t.Errorf("the first process told %+v, and the second %+v", first, second)
	}
}
