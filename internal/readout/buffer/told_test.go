package buffer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/siteversion"
)

func TestTheJournalSaysWhatDispatchersWereToldFromSiteVersion3On(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Int64 // the buffers that have crashed go on reading it
		r := newRig(t, 1<<20, func(c *Config) {
			c.SiteVersion = func() siteversion.Version { return siteversion.Version(version.Load()) }
		})
		told := eventindex.Told{Masks: 2, Menus: 1, Until: 4}
		// The last process has yet to hear of the site's version again.
		for i, known := range []siteversion.Version{siteversion.Second, siteversion.Third, siteversion.Second} {
			version.Store(int64(known))
			if r.KeepTold(eventindex.Told{Until: 1}); i < 2 {
				r.KeepTold(told)
			}
			r.Release(set(0, uint64(i+1)))
			time.Sleep(time.Second)
			synctest.Wait()
			r = r.crash(func(string) {})
			if got := r.RecalledTold(); (got != nil) != (i > 0) || got != nil && *got != told {
				t.Errorf("after restart %d the journal says %+v", i+1, got)
			}
		}
	})
}
