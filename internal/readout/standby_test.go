package readout

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAReadoutThatControlRefusesSendsItsFeedersAway(t *testing.T) {
	in := &intake{boards: feed.NewServer(feed.Config{Boards: 1, MemoryBytes: 1 << 16, Metrics: telemetry.NewSet()})}
	in.taking.Store(&[]taking{{}}) // a former holder still has its fill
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
			in.standBy(refused, now)
		}
		_ = conn.SetReadDeadline(time.Now().Add(map[bool]time.Duration{false: 50 * time.Millisecond, true: time.Minute}[refused]))
		if _, err := conn.Read(make([]byte, 1)); (err == io.EOF) != refused {
			t.Errorf("refused by control: %v; the feeder reads %v", refused, err)
		}
	}
}

func TestAFeederThatIsSentAwayCannotDialTheSameAddressAtOnce(t *testing.T) {
	var d door
	key, now := []byte("a key"), time.Now()
	l, err := link.ListenUnless("127.0.0.1:0", key, d.isShut)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	for i, c := range []struct{ ousted, fed, shut bool }{
		{true, true, false}, {true, true, true}, {true, false, false}, // the door opens again by itself
		{true, true, false}, {true, true, true}, {false, false, false}, // or when the place comes
	} {
		now = now.Add(standbyPatience)
		hangsUp := d.step(c.ousted, c.fed, now)
		conn, err := link.Dial(t.Context(), site.Node{}, l.Addr().String(), key)
		if err == nil {
			_ = conn.Close()
		}
		if had := d.hadFeeder(); hangsUp != c.shut || (err != nil) != c.shut || had != c.shut {
			t.Errorf("step %d: it hangs up: %v; the dial gives %v; it tells control of a feeder: %v", i, hangsUp, err, had)
		}
	}
}
