package fill

import (
	"time"

	"github.com/dustin/go-humanize"
)

// showProgress draws the live line: the beam's vital signs while it is on, and
// afterwards what is being waited for.
func (l *lead) showProgress(phase, lacking string, answered bool) {
	s, elapsed := l.last, max(0, time.Since(l.run.Start).Seconds())
	if time.Now().After(l.beamEnd()) {
		l.screen.Progress(phase, "%3.0f s  %s", elapsed, lacking)
		return
	}
	if !answered || s.Run == nil {
		l.screen.Progress("beam", "%3.0f s  control does not answer; the beam goes on", elapsed)
		return
	}
	down := 0
	for _, n := range s.Nodes {
		if !n.Alive {
			down++
		}
	}
	l.screen.Progress("beam", "%3.0f s  %s/s  dead %s  worst %.0f ms  blocks %d/%d  buffer %.0f%%  saved %s  level %d  down %d",
		elapsed, count(uint64(s.Rates.Input)), count(s.DeadTimeEvents), s.Residence.Max,
		s.Run.Complete, s.Run.Blocks, 100*s.Buffer.Fill, count(s.Run.Totals.Saved), s.Level, down)
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
