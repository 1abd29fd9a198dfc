package fill

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

// logPeriod is how often progress is printed where a line cannot be redrawn.
const logPeriod = 5 * time.Second

// screen shows progress: one line redrawn on a terminal, or now and then a new
// line in a file.
type screen struct {
	mu     sync.Mutex
	out    io.Writer
	width  int // 0 unless out is a terminal
	logged time.Time
}

func newScreen(out io.Writer) *screen {
	s := &screen{out: out, logged: time.Now()}
	if out == nil {
		s.out = io.Discard
	}
	if file, ok := out.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		s.width, _, _ = term.GetSize(int(file.Fd()))
	}
	return s
}

func (s *screen) write(text string) {
	if s.width > 0 {
		text = "\r\x1b[K" + text
	}
	_, _ = io.WriteString(s.out, text) // a fill goes on without its audience
}

// say prints a line that stays.
func (s *screen) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(fmt.Sprintf(format+"\n", args...))
}

// progress replaces the live line.
func (s *screen) progress(phase, format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	line := fmt.Sprintf("%-8s ", phase) + fmt.Sprintf(format, args...)
	if s.width > 0 {
		s.write(line[:min(len(line), s.width-1)])
	} else if time.Since(s.logged) >= logPeriod {
		s.write(line + "\n")
		s.logged = time.Now()
	}
}

// clear removes the live line.
func (s *screen) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write("")
}

// showProgress draws the live line: the beam's vital signs while it is on, and
// afterwards what is being waited for.
func (l *lead) showProgress(phase, lacking string, answered bool) {
	s, elapsed := l.last, max(0, time.Since(l.run.Start).Seconds())
	if time.Now().After(l.beamEnd()) {
		l.screen.progress(phase, "%3.0f s  %s", elapsed, lacking)
		return
	}
	if !answered || s.Run == nil {
		l.screen.progress("beam", "%3.0f s  control does not answer; the beam goes on", elapsed)
		return
	}
	down := 0
	for _, n := range s.Nodes {
		if !n.Alive {
			down++
		}
	}
	l.screen.progress("beam", "%3.0f s  %s/s  dead %s  worst %.0f ms  blocks %d/%d  buffer %.0f%%  saved %s  level %d  down %d",
		elapsed, count(uint64(s.Rates.Input)), count(s.DeadTimeEvents), s.Residence.Max,
		s.Run.Complete, s.Run.Blocks, 100*s.Buffer.Fill, count(s.Run.Totals.Saved), s.Level, down)
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
