package sitemodel

import (
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

var (
	timeline = flag.Uint64("timeline", 0, "play only this seed, and print its timeline")
	seeds    = flag.Uint64("seeds", 0, "play each case with so many seeds, in place of its own number")
)

// players bounds the fills that are in memory at once.
var players = make(chan struct{}, runtime.GOMAXPROCS(0))

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(400) // the heap is small, and mostly garbage
	m.Run()
}

// trial is a fill, and what each of its seeds must come to.
type trial struct {
	name string
	Fill
	seeds uint64
	want  []limit
	// target is limits that some seed still misses, because of the known issue that bug names.
	target []limit
	bug    string
}

// limit says how an outcome misses it, or returns "".
type limit func(*Outcome) string

func atMost[T time.Duration | float64 | int](what string, most T, of func(*Outcome) T) limit {
	return func(o *Outcome) string {
		if of(o) > most {
			return fmt.Sprintf("%s is %v, and may be %v", what, of(o), most)
		}
		return ""
	}
}

func residence(most time.Duration) limit {
	return atMost("the worst residence", most, func(o *Outcome) time.Duration { return o.Worst })
}

func wasted(most time.Duration) limit {
	return atMost("the wasted beam", most, func(o *Outcome) time.Duration { return o.Wasted })
}

func shedUntil(most time.Duration) limit {
	return atMost("the beam time of the last loss", most, func(o *Outcome) time.Duration { return o.ShedUntil })
}

func overstay(most time.Duration) limit {
	return atMost("the shedding after a recovery", most, func(o *Outcome) time.Duration { return o.Overstay })
}

func unexamined(most float64) limit {
	return atMost("the unexamined share", most, func(o *Outcome) float64 { return o.Unexamined / float64(o.Events) })
}

func dead(most float64) limit {
	return atMost("the share of dead time", most, func(o *Outcome) float64 { return o.Share(o.Dead) })
}

func takeovers(most int) limit {
	return atMost("the number of takeovers", most, func(o *Outcome) int { return o.Takeovers })
}

func shed(most float64) limit {
	return atMost("the share that is shed or dead", most, func(o *Outcome) float64 { return o.Share(o.Shed + o.Dead) })
}

var nothingShed = shed(0)

func missed(o *Outcome, limits []limit) string {
	var misses []string
	for _, l := range limits {
		if miss := l(o); miss != "" {
			misses = append(misses, miss)
		}
	}
	return strings.Join(misses, "; ")
}

func judge(t *testing.T, trials []trial) {
	t.Helper()
	playInParallel(t)
	for _, c := range trials {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.run(t)
		})
	}
}

// play returns a fill's outcomes under the seeds from first to last.
func play(f Fill, first, last uint64) []*Outcome {
	outcomes := make([]*Outcome, last+1-first)
	var playing sync.WaitGroup
	for i := range outcomes {
		playing.Go(func() {
			players <- struct{}{}
			outcomes[i] = f.Play(first + uint64(i))
			<-players
		})
	}
	playing.Wait()
	return outcomes
}

// playMany returns a fill's outcomes under the first so many seeds, for a test that judges them together.
func playMany(t *testing.T, f Fill, seeds uint64) []*Outcome {
	t.Helper()
	playInParallel(t)
	return play(f, 1, seeds)
}

func playInParallel(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("a fill has one goroutine, so the race detector would find nothing")
	}
	t.Parallel()
}

func (c *trial) run(t *testing.T) {
	first, last := uint64(1), c.seeds
	if *timeline > 0 {
		first, last = *timeline, *timeline
	} else if *seeds > 0 {
		last = *seeds
	}
	var results strings.Builder
	shows := false
	outcomes := play(c.Fill, first, last)
	for seed := first; seed <= last; seed++ {
		o := outcomes[seed-first]
		if fmt.Fprintf(&results, "\nseed %d: %v", seed, o); *timeline > 0 {
			results.WriteString("\n" + o.Timeline())
		}
		if miss := missed(o, c.want); miss != "" {
			t.Errorf("seed %d: %s\nreplay: go test ./internal/harness/sitemodel -v -run '%s$' -timeline %d", seed, miss, t.Name(), seed)
		}
		shows = shows || missed(o, c.target) != ""
	}
	if t.Log(t.Name(), results.String()); c.bug != "" && *timeline+*seeds == 0 {
		openbug.Expect(t, shows, c.bug)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	f := Fill{Site: ports(30_000), Ramp: s, Length: 3 * s, Faults: []Fault{{0, LosePackets(0.001)}, {2 * s, Kill(Dispatcher, s/2)}}}
	first := f.Play(1).Timeline()
	if f.Play(1).Timeline() != first {
		t.Error("one seed took two different courses")
	}
	if f.Play(2).Timeline() == first {
		t.Error("two seeds took the same course")
	}
}
