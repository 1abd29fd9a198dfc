package host

import (
	"net"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/transport/link"
)

func TestOrdersAreNotSentAgainUntilTheReadoutHasSaidThatItLacksThem(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c := caller{conn: link.NewSocket(conn.(*net.TCPConn))}
	_ = conn.Close() // so that no call is answered
	for _, want := range []bool{true, false} {
		_, _ = c.exchange(&wire.Call{Orders: &model.Orders{}})
		if long := len(c.frame) > len(new(wire.Call).Append(nil)); long != want {
			t.Errorf("the call has the orders: %v", long)
		}
	}
}
