package quorum

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// move gives members other ports in the site file, which only those started later read.
func (c *cluster) move(members ...int) {
	for _, i := range members {
		for k, n := range c.site.Nodes {
			if n == c.members[i] {
				c.site.Nodes[k].Port += 100
			}
		}
	}
	c.members = c.site.Of(site.Control)
	must(c.t, c.site.Save(filepath.Join(c.site.Dir, site.FileName)))
}

func TestMembersMoveOneByOneWhileTheOthersRun(t *testing.T) {
	c := startCluster(t, 3)
	for i := range 3 {
		c.awaitVoting()
		c.kill(i)
		c.move(i)
		if i == 1 {
			must(t, os.RemoveAll(c.dir(i)))
		}
		c.start(i)
		c.needs(i)
	}
}

// The two with empty disks must vote in a cluster that was founded at other addresses.
func TestAllMoveAtOnceAndOnlyOneKeepsItsDisk(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.progress()
	c.kill(c.all()...)
	c.move(c.all()...)
	for _, i := range followers {
		must(t, os.RemoveAll(c.dir(i)))
	}
	c.start(c.all()...)
	c.progress()
	c.needs(leader)
}

func TestLoneMemberMovesToIPv6ButCannotBecomeThree(t *testing.T) {
	t.Parallel()
	free, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6:", err)
	}
	must(t, free.Close())
	s := newSite(t, 1)
	terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"key": {7}}, nil))
	})
	n := &s.Nodes[len(s.Nodes)-1]
	n.Host, n.Port = "::1", free.Addr().(*net.TCPAddr).Port-2
	terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) {
		if value, err := store.Get(ctx, "key"); string(value) != "\x07" {
			t.Errorf("got %v, %v", value, err)
		}
	})
	s.Nodes = append(s.Nodes, site.Node{Role: site.Control, Index: 1}, site.Node{Role: site.Control, Index: 2})
	if err := newLoneMember(t, s.Site).Run(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "their number is fixed") {
		t.Errorf("got %v", err)
	}
}

// Go reads the proxy's variables once, so this needs a process of its own. It dials nothing.
func TestRaftGoesThroughNoProxy(t *testing.T) {
	if os.Getenv("QUORUM_TEST_PROXY") == "" {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "QUORUM_TEST_PROXY=1", "https_proxy=http://127.0.0.1:1", "HTTPS_PROXY=http://127.0.0.1:1", "no_proxy=", "NO_PROXY=")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	c, err := newLoneMember(t, newSite(t, 1).Site).serverConfig()
	must(t, err)
	transport, err := rafthttp.NewRoundTripper(c.PeerTLSInfo, time.Second)
	must(t, err)
	request, _ := http.NewRequest(http.MethodGet, "https://control1.example:11302/raft", nil)
	if proxy, err := transport.(*http.Transport).Proxy(request); proxy != nil || err != nil {
		t.Errorf("raft goes through %v, %v", proxy, err)
	}
}

// network loses all packets while cuts is odd. A connection that has lived through
// a cut stays silent, as it does in TCP's backoff.
type network struct {
	cuts atomic.Int32
}

type cutListener struct {
	net.Listener
	*network
	config   *tls.Config
	recovers bool // its connections come back with the network
}

func (l cutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(cutConn{conn, l.network, l.cuts.Load() &^ 1, l.recovers}, l.config), nil
}

type cutConn struct {
	net.Conn
	*network
	born     int32
	recovers bool
}

func (c cutConn) silent() bool {
	cuts := c.cuts.Load()
	return cuts%2 == 1 || cuts != c.born && !c.recovers
}

func (c cutConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.silent() {
			return n, err
		}
	}
}

func (c cutConn) Write(p []byte) (int, error) {
	if c.silent() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c trio) awaitInQuorum(want bool) {
	for m := range c.stops {
		for deadline := time.Now().Add(60 * time.Second); m.InQuorum() != want; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatalf("for %s InQuorum stays %v", m.config.Node.Name(), !want)
			}
		}
	}
}

func TestMembersKnowThatTheyAreCutOffAndRedialAfterwards(t *testing.T) {
	t.Parallel()
	t.Run("all stay silent", func(t *testing.T) { cutAndHeal(t, -1) })
	// One of these hears the new leader, and is not heard by it.
	t.Run("those to control-0 stay silent", func(t *testing.T) { cutAndHeal(t, 0) })
	t.Run("those to control-1 stay silent", func(t *testing.T) { cutAndHeal(t, 1) })
}

func cutAndHeal(t *testing.T, only int) {
	n := &network{}
	c := startTrio(t, func(m *Member) {
		m.listen = func(addr string, config *tls.Config) (net.Listener, error) {
			l, err := link.ListenTCP(addr)
			return cutListener{l, n, config, only >= 0 && m.config.Node.Index != only}, err
		}
	})
	must(t, c.next().Commit(t.Context(), map[string][]byte{"key": {7}}, nil))
	c.awaitInQuorum(true)
	n.cuts.Add(1)
	c.awaitInQuorum(false)
	time.Sleep(surveyTimeout) // a long cut
	n.cuts.Add(1)
	c.awaitInQuorum(true)
	for {
		if value, err := c.next().Get(t.Context(), "key"); err == nil {
			if string(value) != "\x07" {
				t.Errorf("got %v", value)
			}
			return
		}
	}
}
