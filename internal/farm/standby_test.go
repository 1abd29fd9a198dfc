package farm

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// The test plays control and the first host. That host never dials the builder, so only standing by can bring it.
func TestABuilderStandsByForAHostAgainAfterEachSummons(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	must(credentials.Create(s.Credentials))
	host, builder := s.Of(site.Farm)[0], s.Of(site.Farm)[1]
	env, err := node.Start(s, builder)
	must(err)
	defer func() { _ = env.Close() }()
	controlPort, err := link.ListenTLS(s.Of(site.Control)[0].TLSAddr(), env.Credentials.ServerTLS())
	must(err)
	hostPort, err := link.Listen(host.DataAddr(), env.Credentials.DataKey)
	must(err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()

	control := http.NewServeMux()
	control.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		rpc.Announce(w.Header(), siteversion.Notice{Version: siteversion.Third, Ledger: "test"})
		_ = json.NewEncoder(w).Encode(model.Orders{Version: 1, Protocol: nodeapi.Protocol, Hosts: []site.Node{host}})
	})
	answers := make(chan wire.Hello)
	summon := func(ctx context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
		if err := wire.Send(conn, wire.JSON(wire.KindSummons, host), time.Minute); err != nil {
			return err
		}
		answer, err := wire.ReadJSON[wire.Hello](in, wire.KindHello)
		select {
		case answers <- answer:
		case <-ctx.Done():
		}
		return err
	}
	running.Go(func() {
		_ = link.ServeHTTP(ctx, &http.Server{Handler: control, ReadTimeout: time.Minute}, controlPort, env.Log)
	})
	running.Go(func() {
		wire.Serve(ctx, hostPort, host, env.Log, map[wire.Purpose]wire.Handler{wire.ForStandby: summon})
	})
	running.Go(func() { _ = Run(ctx, env) })

	for summons := range 2 {
		select {
		case answer := <-answers:
			if answer.From != builder.Name() || answer.Purpose != wire.ForSlices || answer.SliceBytes == 0 {
				t.Fatalf("summons %d is answered with %+v", summons, answer)
			}
		case <-ctx.Done():
			t.Fatalf("it does not stand by after %d summonses", summons)
		}
	}
	conn, err := wire.Dial(ctx, host, builder.DataAddr(), env.Credentials.DataKey, wire.Hello{Purpose: wire.ForStandby, To: builder.Name()})
	if err != nil {
		t.Fatalf("it lets no other builder stand by for it: %v", err)
	}
	_ = conn.Close()
}
