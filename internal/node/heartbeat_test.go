package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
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
