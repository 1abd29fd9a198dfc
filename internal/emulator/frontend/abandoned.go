package frontend

import (
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/site"
)

// These say how long the boards wait for their readout. During a run they add half of the readout buffer.
const (
	idlePatience = 2 * time.Second
	// sitePatience applies during a run if no control node answers either.
	sitePatience = 10 * time.Second
	runPatience  = time.Minute
	probePeriod  = time.Second
)

// Abandoned returns a GiveUp function for boards that their readout started in its folder. The boards end when that
// folder is deleted, when replaced returns true, or when the readout stays away.
func Abandoned(s *site.Site, replaced func() bool) func(away time.Duration, inRun bool) bool {
	began := time.Now()
	var probed, answered atomic.Int64 // since began
	return func(away time.Duration, inRun bool) bool {
		now := time.Since(began)
		if last := probed.Load(); away > idlePatience && now-time.Duration(last) > probePeriod && probed.CompareAndSwap(last, int64(now)) {
			go func() {
				if slices.ContainsFunc(s.Of(site.Control), listens) {
					answered.Store(int64(time.Since(began)))
				}
			}()
		}
		if _, err := os.Getwd(); err != nil || replaced() {
			return true
		}
		silent := min(away, now-time.Duration(answered.Load()))
		return !inRun && away > idlePatience || silent > sitePatience+s.ReadoutBuffer/2 || away > runPatience+s.ReadoutBuffer/2
	}
}

func listens(control site.Node) bool {
	conn, err := net.DialTimeout("tcp", control.TLSAddr(), probePeriod)
	return err == nil && conn.Close() == nil
}
