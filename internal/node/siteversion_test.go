package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

var (
	ownVersion  = siteversion.Notice{Version: siteversion.Spoken().Newest, Ledger: "ours"}
	nextVersion = siteversion.Notice{Version: ownVersion.Version + 1, Ledger: "ours"}
)

// startOnNote starts a node whose folder has a note. No control runs.
func startOnNote(t *testing.T, note siteversion.Notice) Env {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	return startNodeOnNote(t, s, s.Nodes[0], note)
}

func startNodeOnNote(t *testing.T, s *site.Site, n site.Node, note siteversion.Notice) Env {
	dir := s.NodeDir(n)
	if err := errors.Join(credentials.Create(s.Credentials), os.MkdirAll(dir, 0o700), siteversion.WriteNote(dir, note)); err != nil {
		t.Fatal(err)
	}
	e, err := Start(s, n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = e.Close() })
	return e
}

func TestWithControlDownAnOldProgramDoesNotStartOnANewerFolder(t *testing.T) {
	t.Parallel()
	if err := startOnNote(t, nextVersion).CheckVersion(t.Context()); !errors.As(err, new(siteversion.MismatchError)) {
		t.Errorf("the check gives %v", err)
	}
}

// Control may need the stores' word before it can have a leader.
func TestWithControlDownOnlyControlAndTheStoresStartOnAnOutgrownFolder(t *testing.T) {
	t.Parallel()
	for role, starts := range map[site.Role]bool{site.Control: true, site.Store: true, site.Readout: false, site.Farm: false} {
		s := sitefile.Local(scenario.Default(), t.TempDir()).Site
		e := startNodeOnNote(t, s, s.Of(role)[0], siteversion.Notice{Version: siteversion.First, Ledger: "ours"})
		impatient, cancel := context.WithCancel(t.Context())
		cancel() // so the one heartbeat gets no answer
		if err := e.CheckVersion(impatient); (err == nil) != starts || err != nil && !errors.Is(err, context.Canceled) {
			t.Errorf("the check of a %s gives %v", role, err)
		}
	}
}

func TestWithControlDownAPeerOfAnotherVersionGetsNoConnection(t *testing.T) {
	e := startOnNote(t, ownVersion)
	v := ownVersion.Version
	for speaks, want := range map[siteversion.Range]bool{siteversion.Spoken(): true, {Oldest: v, Newest: v + 1}: true, {Oldest: v + 1, Newest: v + 2}: false, {}: false} {
		if err := e.AdmitPeer(wire.Hello{Speaks: speaks}); (err == nil) != want {
			t.Errorf("a peer that speaks %v gets %v", speaks, err)
		}
	}

	e = startOnNote(t, nextVersion) // it stands for a newer node, which this program calls
	listener, err := link.Listen(e.Node.DataAddr(), e.Credentials.DataKey)
	if err != nil {
		t.Fatal(err)
	}
	serve := func(context.Context, *link.Socket, *wire.Reader, wire.Hello) error { return nil }
	go wire.Serve(t.Context(), listener, e.Node, e.Log, map[wire.Purpose]wire.Handler{wire.ForCalls: serve}, e.AdmitPeer)
	if _, err := wire.Dial(t.Context(), e.Site.Nodes[1], e.Node.DataAddr(), e.Credentials.DataKey, wire.Hello{Purpose: wire.ForCalls, To: e.Node.Name()}); err == nil {
		t.Error("the old program is connected")
	}
}

func TestARefusedNodeNotesOnlyItsOwnSitesVersion(t *testing.T) {
	for told, want := range map[siteversion.Notice]siteversion.Notice{nextVersion: nextVersion, {Version: nextVersion.Version, Ledger: "theirs"}: ownVersion} {
		e := startOnNote(t, ownVersion)
		listener, err := link.ListenTLS(e.Site.Of(site.Control)[0].TLSAddr(), e.Credentials.ServerTLS())
		if err != nil {
			t.Fatal(err)
		}
		control := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			rpc.Announce(w.Header(), told)
			w.WriteHeader(http.StatusConflict)
			_, _ = io.WriteString(w, `{"code": "site_version"}`)
		})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() {
			_ = link.ServeHTTP(t.Context(), &http.Server{Handler: control, ReadTimeout: time.Minute}, listener, e.Log)
		})
		if err := errors.Join(e.Heartbeats(t.Context(), nil, nil), e.Close()); !errors.As(err, new(siteversion.MismatchError)) {
			t.Errorf("the heartbeats end with %v", err)
		}
		if noted, err := siteversion.ReadNote(e.Dir); noted != want {
			t.Errorf("told %+v, the node notes %+v, %v", told, noted, err)
		}
	}
}
