package releasestore

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

// The machine has 64 workers and is 87% busy, so eight of its cores are idle. The release needs 10 s of one.
func TestOpenBugALargeReleaseIsSlowToReachABusyFarm(t *testing.T) {
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		began, r := time.Now(), newRests(func() float64 { return ShareUnderBeam(0.87, 64) })
		for range 10 * time.Second / turnLength {
			if time.Sleep(turnLength); r.take(t.Context()) != nil {
				t.Fatal("the work was stopped")
			}
		}
		took = time.Since(began)
	})
	openbug.Expect(t, took > 150*time.Second, "a large release takes minutes on a busy machine that has cores to spare")
}
