package launch

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAMachineWithNoPartInAFillIsToldSo(t *testing.T) {
	s := sitefile.Local(idle(), t.TempDir())
	s.Nodes = append(s.Nodes, site.Node{Role: site.Mover, Host: "127.0.0.9", Port: 9000})
	if _, err := (Place{Site: s, Host: "127.0.0.9"}).LayOut(idle()); err == nil || !strings.Contains(err.Error(), "only movers") {
		t.Errorf("got %v", err)
	}
}
