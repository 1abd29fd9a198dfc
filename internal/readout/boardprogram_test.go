package readout

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestABoardProgramIsReadyOnlyOnceItsFeederHasShownItself(t *testing.T) {
	s := &site.Site{}
	s.BoardProgram = []string{"driver"}
	p := &boardProgram{
		Env: node.Env{Site: s, Node: site.Node{Boards: 2}}, started: time.Now().Add(-time.Hour),
		feeders: feed.NewServer(feed.Config{Boards: 2, Metrics: new(telemetry.Set)}),
	}
	if o := p.obstacle(""); o == nil || o.Lasting {
		t.Fatalf("a start must wait for a program that has attached nothing, but the obstacle is %+v", o)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go p.feeders.Serve(t.Context(), listener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	if _, err := conn.Write(board.Encode(board.KindHello, binary.LittleEndian.AppendUint32([]byte(board.Magic), 1))); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); err != nil { // which says that there is no run
		t.Fatal(err)
	}
	if o := p.obstacle(""); o != nil {
		t.Errorf("a feeder of version 1 has asked for a run, but the obstacle is %+v", o)
	}
	if p.started = time.Now(); p.obstacle("") == nil {
		t.Error("a restarted program counts as ready by its predecessor's hello")
	}
}
