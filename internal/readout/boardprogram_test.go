package readout

import (
	"encoding/binary"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

func TestABoardProgramHasItsOwnGroupInTheReadoutsSession(t *testing.T) {
	p := &boardProgram{Env: node.Env{Site: &site.Site{}, Dir: t.TempDir()}}
	session, err := unix.Getsid(0)
	if err != nil {
		t.Fatal(err)
	}
	check := fmt.Sprintf(`read pid _ _ _ group session _ </proc/$$/stat; echo $pid $group $session; [ $group = $pid ] && [ $session = %d ]`, session)
	if err := p.run(t.Context(), []string{"sh", "-c", check}); err != nil {
		t.Errorf("the readout is in session %d, and the program's ID, group and session are: %v", session, err)
	}
}
