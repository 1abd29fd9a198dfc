package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestALinkReachesOnlyTheReadoutThatItMeansWhicheverSiteFileIsOutdated(t *testing.T) {
	key, log := make([]byte, 32), slog.New(slog.DiscardHandler)
	var right []site.Node
	for i := range 2 {
		l, err := link.Listen("127.0.0.1:0", key)
		if err != nil {
			t.Fatal(err)
		}
		self := site.Node{Role: site.Readout, Index: i, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port}
		right = append(right, self)
		go wire.Serve(t.Context(), l, self, log, map[wire.Purpose]wire.Handler{
			wire.ForMenus: func(_ context.Context, conn *link.Socket, _ *wire.Reader, hello wire.Hello) error {
				if hello.To != self.Name() {
					t.Errorf("%s serves a link that is meant for %s", self.Name(), hello.To)
				}
				return wire.Send(conn, wire.JSON(wire.KindMenu, self.Name()), time.Minute)
			},
		})
	}
	swapped := []site.Node{right[0], right[1]}
	swapped[0].Port, swapped[1].Port = right[1].Port, right[0].Port
	withFile := func(readouts []site.Node) Env {
		s := &site.Site{Nodes: readouts}
		return Env{Site: s, Credentials: &credentials.Set{DataKey: key}, Log: log, peers: newPeers(s)}
	}
	ask := func(e Env) (string, error) {
		conn, err := e.Dial(t.Context(), e.Site.Nodes[0], wire.Hello{Purpose: wire.ForMenus})
		if err != nil {
			return "", err
		}
		return wire.ReadJSON[string](wire.NewReader(conn), wire.KindMenu)
	}

	outdated := withFile(swapped)
	for range 2 {
		if name, err := ask(outdated); !errors.As(err, new(wire.WrongPeerError)) || link.MachineAnswered(err) {
			t.Fatalf("with an outdated file and no orders, readout-0 is %q: %v", name, err)
		}
	}
	outdated.peers.learn([]string{right[0].DataAddr(), right[1].DataAddr()})
	sound := withFile(right)
	sound.peers.learn([]string{swapped[0].DataAddr(), swapped[1].DataAddr()})
	for range 3 {
		for whose, e := range map[string]Env{"the node's": outdated, "control's": sound} {
			if name, err := ask(e); name != "readout-0" {
				t.Errorf("when %s file is outdated, readout-0 is %q: %v", whose, name, err)
			}
		}
	}
}
