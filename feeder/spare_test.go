package feeder

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/transport/link"
)

func TestInARunASpareThatGivesNoWelcomeIsGivenUp(t *testing.T) {
	key := []byte("the key of this test")
	standby, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = standby.Close() }()
	go func() {
		for {
			conn, err := standby.Accept()
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(io.Discard, conn); _ = conn.Close() }()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dial, connected, left := OverTCP(key, "no address", standby.Addr().String()), false, false
	f := &feeder{changed: make(chan struct{}), runs: []*Run{{}}}
	f.Config = Config{Boards: 1, Lanes: 1, Dial: func(ctx context.Context) (net.Conn, error) {
		if left = connected; left {
			cancel()
		}
		conn, err := dial(ctx)
		connected = err == nil
		return conn, err
	}}
	if err := f.connect(ctx, 0); err != nil || !left {
		t.Errorf("the feeder stayed at the spare: %v", err)
	}
}
