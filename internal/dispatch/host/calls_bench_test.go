package host

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

// TestModelReadouts is the other process of BenchmarkCalls. It prints its port, and answers for every readout.
func TestModelReadouts(t *testing.T) {
	startNs, err := strconv.ParseInt(os.Getenv("MODEL_READOUTS_START_NS"), 10, 64)
	if err != nil {
		t.Skip("BenchmarkCalls starts it")
	}
	m := modelBuffers{beam: dispatchtest.Beam{Rate: 200_000, Length: time.Hour}, start: time.Unix(0, startNs)}
	answer := func(_ context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
		for {
			body, err := in.Expect(wire.KindCall)
			if err != nil {
				return err
			}
			call, _ := wire.DecodeCall(body) // the frame's checksum has held
			status := wire.Status{Epoch: call.Epoch, Following: call.Claim}
			for _, about := range call.Fills {
				p := m.Progress(1, about.FromBlock, about.Count)
				if !call.Brief {
					p.Released = ids.Of(ids.Range{End: 1000}) // news of releases would ride on grants
				}
				status.Fills = append(status.Fills, wire.FillStatus{FillID: about.FillID, FillProgress: p})
			}
			if _, err := conn.Write(status.Append(nil)); err != nil {
				return err
			}
		}
	}
	var ports []int
	for i := range dispatchtest.Readouts {
		listener, err := link.Listen("127.0.0.1:0", benchKey)
		if err != nil {
			t.Fatal(err)
		}
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
		go wire.Serve(t.Context(), listener, site.Node{Role: site.Readout, Index: i}, slog.Default(), map[wire.Purpose]wire.Handler{wire.ForCalls: answer})
	}
	if err := json.NewEncoder(os.Stdout).Encode(ports); err != nil {
		t.Fatal(err)
	}
	<-t.Context().Done()
}

// BenchmarkCalls measures the processor time that a dispatcher spends on following 480 readouts under beam, with no builders.
func BenchmarkCalls(b *testing.B) {
	start := time.Now()
	readouts := exec.CommandContext(b.Context(), os.Args[0], "-test.run=TestModelReadouts")
	readouts.Env, readouts.SysProcAttr = append(os.Environ(), fmt.Sprint("MODEL_READOUTS_START_NS=", start.UnixNano())), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, _ := readouts.StdoutPipe() // fails only if it is asked for twice
	var ports []int
	if err := readouts.Start(); err != nil || json.NewDecoder(out).Decode(&ports) != nil {
		b.Fatal("the model readouts did not start", err)
	}
	self := site.Node{Role: site.Farm, Host: "127.0.0.1"}
	s := &site.Site{Config: site.Config{ReadoutBuffer: 2 * time.Second, FragmentBytes: slices.Repeat([]float64{250}, dispatchtest.Readouts)}}
	for i := range dispatchtest.Readouts {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Readout, Index: i, Host: self.Host, Port: ports[i], FirstBoard: i, Boards: 1})
	}
	server := NewServer(node.Env{Site: s, Node: self, Credentials: &credentials.Set{DataKey: benchKey}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)}, nil)
	server.Control = nodeapi.NewClient(s, server.Credentials, self)
	server.reporting.Do(func() {}) // there is no control
	fill := model.OpenFill{Fill: model.Fill{Number: 1, Period: model.Period{Start: start, Block: time.Second}}, Schedule: model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}}}
	server.Obey(model.Orders{Version: 1, Fill: &fill.Fill, Open: []model.OpenFill{fill}, Hosts: []site.Node{self}})
	go server.Run(b.Context())
	time.Sleep(2 * time.Second)
	began, cpu := time.Now(), cpuSeconds()
	time.Sleep(5 * time.Second)
	b.ReportMetric(100*(cpuSeconds()-cpu)/time.Since(began).Seconds(), "%core")
}
