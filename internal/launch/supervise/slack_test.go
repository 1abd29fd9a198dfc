package supervise

import (
	"path/filepath"
	"testing"
	"time"
)

func TestTimerSlackHoldsAfterARestart(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	p, err := Start(Config{Path: "/bin/cat", Args: []string{"cat", "/proc/self/timerslack_ns"}, Log: log, TimerSlack: 123456 * time.Nanosecond})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(100 * time.Millisecond)
	eventually(t, "the slack in two processes", logged(log, "123456\n", 2))
}
