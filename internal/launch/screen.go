package launch

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// logPeriod is how often progress is printed where a line cannot be redrawn.
const logPeriod = 5 * time.Second

// Screen shows progress: one line redrawn on a terminal, or now and then a new
// line in a file.
type Screen struct {
	mu     sync.Mutex
	out    io.Writer
	width  int // 0 unless out is a terminal
	logged time.Time
}

// NewScreen returns a screen that writes to out, which may be nil.
func NewScreen(out io.Writer) *Screen {
	s := &Screen{out: out, logged: time.Now()}
	if out == nil {
		s.out = io.Discard
	}
	if file, ok := out.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		s.width, _, _ = term.GetSize(int(file.Fd()))
	}
	return s
}

func (s *Screen) write(text string) {
	if s.width > 0 {
		text = "\r\x1b[K" + text
	}
	_, _ = io.WriteString(s.out, text) // the work goes on without its audience
}

// Say prints a line that stays.
func (s *Screen) Say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(fmt.Sprintf(format+"\n", args...))
}

// Progress replaces the live line.
func (s *Screen) Progress(phase, format string, args ...any) {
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

// Clear removes the live line.
func (s *Screen) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write("")
}
