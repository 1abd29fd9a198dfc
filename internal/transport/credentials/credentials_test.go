package credentials

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T) (dir string, node *Set) {
	dir = t.TempDir()
	must(t, Create(dir))
	node, err := Load(dir, Node)
	must(t, err)
	return dir, node
}

// meet returns who the server finds the client to be, if both accept.
func meet(server, client *tls.Config) Identity {
	a, b := net.Pipe()
	defer func() { _ = a.Close() }()
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(b, client))
		_ = b.Close()
	}()
	conn := tls.Server(a, server)
	_ = a.SetDeadline(time.Now().Add(2 * time.Second)) // a pipe blocks when both ends write
	if conn.Handshake() != nil {
		return Identity{}
	}
	state := conn.ConnectionState()
	return Peer(&state)
}

func TestIssuedUserIsKnownByNameAndHoldsNothingElse(t *testing.T) {
	dir, node := newCluster(t)
	out, ada := filepath.Join(t.TempDir(), "ada"), Identity{"ada", Reader}
	must(t, Issue(dir, ada, time.Hour, out))
	user, err := LoadUser(out)
	must(t, err)
	if got := meet(node.ServerTLS(), user.ClientTLS()); got != ada || got.CanOperate() {
		t.Errorf("the server sees %+v", got)
	}
	if files, _ := os.ReadDir(out); len(files) != 2 || user.DataKey != nil {
		t.Errorf("a reader holds %v", files)
	}
	if meet(user.ServerTLS(), node.ClientTLS()) != (Identity{}) {
		t.Error("a reader passed as a server")
	}
	for _, bad := range []Identity{{"eve", Node}, {"a b", Reader}, {"node", Operator}} {
		if Issue(dir, bad, time.Hour, t.TempDir()) == nil {
			t.Errorf("issued %+v", bad)
		}
	}
	if Issue(dir, ada, time.Hour, dir) == nil {
		t.Error("issuing overwrote the cluster's folder")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	_, node := newCluster(t)
	_, stranger := newCluster(t)
	foreign, anonymous := node.ClientTLS(), node.ClientTLS()
	foreign.Certificates, anonymous.Certificates = stranger.ClientTLS().Certificates, nil
	for name, client := range map[string]*tls.Config{"foreign": foreign, "anonymous": anonymous} {
		if got := meet(node.ServerTLS(), client); got != (Identity{}) {
			t.Errorf("%s client was taken for %+v", name, got)
		}
	}
}

func TestSecretsArePrivateAndKept(t *testing.T) {
	dir, node := newCluster(t)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range append(paths, dir) {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	must(t, Create(dir))
	again, err := Load(dir, Node)
	must(t, err)
	if !bytes.Equal(again.DataKey, node.DataKey) || bytes.Equal(node.DataKey, node.BoardKey) {
		t.Error("the data key changed, or is the board key")
	}
	must(t, os.Chmod(filepath.Join(dir, dataKeyFile), 0o644))
	if _, err := Load(dir, Node); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("with a public key file: %v", err)
	}
}
