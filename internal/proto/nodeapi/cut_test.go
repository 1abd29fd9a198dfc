package nodeapi

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// cuttable is a listener whose sockets can be made to drop every packet that reaches them.
type cuttable struct {
	*net.TCPListener
	mu       sync.Mutex
	accepted []syscall.Conn
}

func (l *cuttable) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accepted = append(l.accepted, conn)
	return conn, nil
}

func (l *cuttable) setCut(cut bool) (err error) {
	keep := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20} // K is how many bytes of a packet to keep
	if cut {
		keep.K = 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, socket := range append([]syscall.Conn{l}, l.accepted...) {
		raw, _ := socket.SyscallConn()
		_ = raw.Control(func(fd uintptr) { // fails only on a closed socket
			err = errors.Join(err, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keep}))
		})
	}
	return err
}

func TestANodeIsHeardSoonAfterAShortCut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := credentials.Create(dir); err != nil {
		t.Fatal(err)
	}
	creds, err := credentials.Load(dir, credentials.Node)
	if err != nil {
		t.Fatal(err)
	}
	bare, err := link.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &cuttable{TCPListener: bare.(*net.TCPListener)}
	config := creds.ServerTLS()
	config.NextProtos = []string{rpc.NodeProtocol}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "null") })}
	go func() { _ = server.Serve(tls.NewListener(l, config)) }()
	defer func() { _ = server.Close() }()

	member := site.Node{Role: site.Control, Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port - 1}
	c := NewClient(&site.Site{Nodes: []site.Node{member}}, creds, site.Node{Role: site.Store, Host: "127.0.0.1"})
	if _, err := c.Heartbeat(t.Context(), Heartbeat{}); err != nil {
		t.Fatal(err)
	}
	const cutFor = 3500 * time.Millisecond
	if err := l.setCut(true); errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip("this kernel lets only root attach a filter to a TCP socket")
	} else if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	defer time.AfterFunc(cutFor, func() {
		if err := l.setCut(false); err != nil {
			t.Error(err)
		}
	}).Stop()
	_, err = c.Heartbeat(t.Context(), Heartbeat{})
	if silence := time.Since(began); err != nil || silence < cutFor || silence >= model.SilentAfter {
		t.Errorf("a cut of %v kept the node unheard for %v: %v", cutFor, silence, err)
	}
}
