package firewall

import (
	"net"
	"os/exec"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/ownnetwork"
)

func TestOnlyANodesOwnLoopbackAddressCanBeCut(t *testing.T) {
	for host, want := range map[string]bool{
		"127.9.3.4": true, "127.0.0.1": false, "127.0.0.53": false, "10.1.2.3": false, "::1": false, "farm3": false, "127.1.0.0/16": false,
	} {
		if _, err := Address(host); (err == nil) != want {
			t.Errorf("%s: %v", host, err)
		}
	}
}

func TestCutIsSilentBothWaysAndLeavesNothing(t *testing.T) {
	if !ownnetwork.Enter(t) {
		return
	}
	wall := New("kestrel_test")
	if err := wall.Check(); err != nil {
		t.Skip(err)
	}
	const victim, peer, other = "127.1.0.1", "127.1.0.2", "127.1.0.3"
	undo, err := wall.Cut([]string{victim})
	if err != nil {
		t.Fatal(err)
	}
	for route, want := range map[[2]string]bool{{victim, peer}: false, {peer, victim}: false, {peer, other}: true, {victim, victim}: true} {
		if got := arrives(t, route[0], route[1]); got != want {
			t.Errorf("from %s to %s: arrived %v", route[0], route[1], got)
		}
	}
	if err := undo(); err != nil {
		t.Fatal(err)
	}
	if !arrives(t, victim, peer) {
		t.Error("still cut after undo")
	}
	if tables, err := exec.Command("nft", "list", "tables").Output(); err != nil || len(tables) > 0 {
		t.Errorf("left behind: %s %v", tables, err)
	}
}

func arrives(t *testing.T, from, to string) bool {
	listen := func(host string) net.PacketConn {
		conn, err := net.ListenPacket("udp", host+":0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	sender, receiver := listen(from), listen(to)
	if _, err := sender.WriteTo([]byte{1}, receiver.LocalAddr()); err != nil {
		t.Fatalf("the sender was told: %v", err)
	}
	_ = receiver.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
	_, _, err := receiver.ReadFrom(make([]byte, 1))
	return err == nil
}
