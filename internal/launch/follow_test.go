package launch

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// writeSite writes and loads a site file with these stores and control nodes.
func writeSite(t *testing.T, dir, stores, control string) *sitefile.File {
	t.Helper()
	path := filepath.Join(dir, site.FileName)
	if err := os.WriteFile(path, []byte("dir: data\nreadout: [r]\nfarm: [f]\nstore: ["+stores+"]\ncontrol: ["+control+"]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := sitefile.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestARestartedNodeGetsControlsNewAddressesAndNoOtherEdit(t *testing.T) {
	dir := t.TempDir()
	s := writeSite(t, dir, "s0, s1", "a, b, c")
	m := &Machine{Place: Place{Site: s, Host: "a"}, Layout: s}
	writeSite(t, dir, "s0, s1, s2", "x, y, z")
	m.beforeRestart()
	copied, err := sitefile.Load(m.File(s, site.FileName))
	if err != nil {
		t.Fatal(err)
	}
	if c := copied.Of(site.Control); c[0].Host != "a" || c[1].Host != "y" || c[2].Host != "z" || len(copied.Of(site.Store)) != 2 {
		t.Errorf("the nodes' copy has %v", copied.Nodes)
	}
}

func TestLayingOutASiteNeedsNoTemporaryFolder(t *testing.T) {
	s := writeSite(t, t.TempDir(), "s0, s1", "a")
	t.Setenv("TMPDIR", filepath.Join(s.Dir, "missing"))
	if got, err := (Place{Site: s, Host: "a"}).LayOut(s.Scenario); err != nil || got.Dir != s.Dir || got.Credentials != s.Credentials {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAMachineIsLockedThoughItsLockCannotBeWritten(t *testing.T) {
	s := writeSite(t, t.TempDir(), "s0, s1", "a")
	place := Place{Site: s, Host: "a"}
	if err := os.MkdirAll(place.File(s, "lock"), 0o700); err != nil { // which not even root can open for writing
		t.Fatal(err)
	}
	first, err := place.lock(s)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = first.Close() }()
	if _, err := place.lock(s); err == nil {
		t.Error("it is locked twice")
	}
}

func TestARestartedNodeKeepsALoneControlsAddressUntilItHasMoved(t *testing.T) {
	control, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = control.Close() }()
	dir := t.TempDir()
	s := writeSite(t, dir, "s0, s1", "a")
	old := &s.Nodes[slices.IndexFunc(s.Nodes, func(n site.Node) bool { return n.Role == site.Control })]
	old.Host, old.Port = "127.0.0.1", control.Addr().(*net.TCPAddr).Port-1 // TLS is on the next port
	m := &Machine{Place: Place{Site: s, Host: "f"}, Layout: s}
	writeSite(t, dir, "s0, s1", "x")
	if err := m.followControl(); err == nil || m.followed != nil {
		t.Errorf("the nodes' copy has %v, while control is where it was", m.followed)
	}
	_ = control.Close()
	if err := m.followControl(); err != nil || len(m.followed) != 1 {
		t.Errorf("once control has gone, the nodes' copy has %v: %v", m.followed, err)
	}
}
