package supervise

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAnOrphanIsReapedWhileItsNodeRuns(t *testing.T) {
	// The subshell ends before its child does. A zombie keeps its folder in /proc.
	const script = `orphan=$(sleep 600 >/dev/null & echo $!); kill $orphan
while [ -e /proc/$orphan ]; do sleep 0.02; done; echo reaped; exec sleep 600`
	log := filepath.Join(t.TempDir(), "log")
	p, err := Start(Config{Path: "/bin/sh", Args: []string{"sh", "-c", script}, Env: os.Environ(), Log: log})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(time.Second)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if said, _ := os.ReadFile(log); strings.Contains(string(said), "reaped") {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the orphan keeps its process ID; the log has %q", said)
		}
	}
	if deaths := p.Deaths(); len(deaths) > 0 {
		t.Errorf("the orphan's end was taken for the node's: %v", deaths)
	}
}
