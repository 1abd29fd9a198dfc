package readout

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAReadoutThatControlRefusesSendsItsFeedersAway(t *testing.T) {
	in := &intake{boards: feed.NewServer(feed.Config{Boards: 1, MemoryBytes: 1 << 16, Metrics: telemetry.NewSet()})}
	in.taking.Store(new([]taking))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan struct{})
	go func() { in.boards.Serve(ctx, l); close(served) }()
	defer func() { cancel(); <-served }()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		defer func() { _ = conn.Close() }()
		_, err = conn.Write(board.Encode(board.KindHello, []byte(board.Magic), uint32(2), board.Hello{Lanes: 1}))
	}
	if err != nil {
		t.Fatal(err)
	}
	for fed, _ := in.boards.Fed(); len(fed) == 0; fed, _ = in.boards.Fed() {
		time.Sleep(time.Millisecond)
	}
	now := time.Now()
	for _, refused := range []bool{false, true} {
		for range 2 {
			now = now.Add(standbyPatience)
			in.standBy(&nodeapi.Heartbeat{Fed: true, Refused: refused}, now)
		}
		_ = conn.SetReadDeadline(time.Now().Add(map[bool]time.Duration{false: 50 * time.Millisecond, true: time.Minute}[refused]))
		if _, err := conn.Read(make([]byte, 1)); (err == io.EOF) != refused {
			t.Errorf("refused by control: %v; the feeder reads %v", refused, err)
		}
	}
}
