package link

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// nameServer answers every name with 127.0.0.last, and is silent while last is 0.
func nameServer(t *testing.T, last *atomic.Int32) *net.Resolver {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		packet := make([]byte, 1500)
		for n, from, err := conn.ReadFrom(packet); err == nil; n, from, err = conn.ReadFrom(packet) {
			var m dnsmessage.Message
			if m.Unpack(packet[:n]) != nil || last.Load() == 0 {
				continue
			}
			m.Response, m.Authoritative = true, true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
					Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, byte(last.Load())}},
				}}
			}
			reply, _ := m.Pack()
			_, _ = conn.WriteTo(reply, from)
		}
	}()
	return resolverAt(conn.LocalAddr().String())
}

// useNameServers puts mock servers in place of the system's.
func useNameServers(t *testing.T, answers ...*atomic.Int32) {
	var resolvers []*net.Resolver
	for _, last := range answers {
		resolvers = append(resolvers, nameServer(t, last))
	}
	real := system
	system = &names{resolvers: func() []*net.Resolver { return resolvers }}
	t.Cleanup(func() { system = real })
}

func expire(name string) {
	system.mu.Lock()
	defer system.mu.Unlock()
	system.hosts[name].due = time.Time{}
}

func TestDialsOutliveSilentNameServers(t *testing.T) {
	var first, second atomic.Int32
	second.Store(9)
	useNameServers(t, &first, &second)
	l, err := Listen("127.0.0.9:0", key)
	must(t, err)
	_, port, _ := net.SplitHostPort(greet(t, l))
	from := caller
	from.Host = "farm.test."
	for _, silent := range []string{"the first server", "both servers"} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		conn, err := Dial(ctx, from, "readout.test.:"+port, key)
		cancel()
		if err != nil {
			t.Fatalf("with %s silent: %v", silent, err)
		}
		expectGreeting(t, conn, nil)
		second.Store(0)
		expire("farm.test.")
		expire("readout.test.")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := Resolve(ctx, "new.test."); err == nil || !strings.Contains(err.Error(), "DNS has not answered for new.test") {
		t.Errorf("an unknown host gives %v", err)
	}
}

func TestAHostThatMovesIsFollowed(t *testing.T) {
	var answer atomic.Int32
	useNameServers(t, &answer)
	for _, last := range []byte{5, 6} {
		answer.Store(int32(last))
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			got, err := Resolve(t.Context(), "store.test.")
			if got == netip.AddrFrom4([4]byte{127, 0, 0, last}) {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("still %v, %v", got, err)
			}
		}
		expire("store.test.")
	}
}

func TestSpareServers(t *testing.T) {
	got := spareServers("# nameserver 192.0.2.9\nnameserver 192.0.2.1\nsearch example\nnameserver\t2001:db8::1 # second\nnameserver 192.0.2.3")
	if !slices.Equal(got, []string{"[2001:db8::1]:53", "192.0.2.3:53"}) || len(spareServers("")) > 0 {
		t.Errorf("got %v", got)
	}
}
