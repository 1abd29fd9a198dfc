package sitemodel

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

func measured(rate, needs float64, length time.Duration) Fill {
	return onCrowdedHosts(rate, length, Fault{0, KeepStarving(120, needs)})
}

func TestX(t *testing.T) {
	ramp := measured(200_000, 0.9, 6*s)
	ramp.Ramp = 12 * s
	one := func(m int, sh ...float64) Fill {
		f := onCrowdedHosts(100_000, time.Duration(7+len(sh))*s, Fault{3500 * ms, Starve(m, sh...)})
 f.Ramp = 3*s
 return f
	}
	cases := []struct {
		n string
		f Fill
	}{
		{"m200", measured(200_000, 0.9, 20*s)}, {"m100", measured(100_000, 0.7, 20*s)}, {"m60", measured(60_000, 0.5, 20*s)}, {"ramp", ramp}, {"n100", onCrowdedHosts(100_000, 20*s, Fault{0, KeepStarving(104, 0.7)})}, {"n200", onCrowdedHosts(200_000, 20*s, Fault{0, KeepStarving(104, 0.9)})},
		{"o.5x1", one(40, .5)}, {"o.3x1", one(40, .3)}, {"o.7x2", one(40, .7, .7)}, {"o.8x3", one(40, .8, .8, .8)},
		{"l.5x4", one(40, .5, .5, .5, .5)}, {"l.3x4", one(40, .3, .3, .3, .3)}, {"s.7x3", one(118, .7, .7, .7)}, {"s.mix", one(118, .29, .8, .53)}, {"s.4x2", one(118, .4, .4)}, {"l.mix", one(40, .56, .4, .9)}, {"s.5x2", one(118, .5, .5)},
		{"one", onCrowdedHosts(200_000, 13*s, Fault{6 * s, StarveAsMeasured(120, 0.9)})},
		{"bug", onCrowdedHosts(200_000, 14*s, Fault{7 * s, SlowAReadout(100, 0.15, 1500*ms)})},
		{"cores", fill(cores(40_000), 11*s, Fault{5 * s, TakeCores(3, s)})},
		{"hung", fill(fanIn(55_000), 7*s, Fault{4 * s, Pause(Dispatcher, 3*s)})},
		{"killed", fill(fanIn(55_000), 7*s, Fault{4 * s, Kill(Dispatcher, 3*s)})},
		{"calm", fill(fanIn(55_000), 7*s)},
		{"chung", onCrowdedHosts(200_000, 9*s, Fault{6 * s, Pause(Dispatcher, 3*s)})},
		{"ckilled", onCrowdedHosts(200_000, 9*s, Fault{6 * s, Kill(Dispatcher, 3*s)})},
		{"ccalm", onCrowdedHosts(200_000, 9*s)},
	}
	re := regexp.MustCompile("^(" + os.Getenv("X") + ")$")
	n, _ := strconv.Atoi(os.Getenv("N"))
	for _, c := range cases {
		if !re.MatchString(c.n) {
			continue
		}
		if *timeline > 0 {
			o := c.f.Play(*timeline)
			fmt.Println(o, "\n"+o.Timeline())
			continue
		}
		os := make([]*Outcome, n)
		var wg sync.WaitGroup
		for i := range os {
			wg.Go(func() { players <- struct{}{}; os[i] = c.f.Play(uint64(i + 1)); <-players })
		}
		wg.Wait()
		var shed, unex, dead, med, worst float64
		var ds []string
var ws, us []int
		for _, o := range os {
			k := float64(n)
			shed += 100 * o.Share(o.Shed) / k
			unex += 100 * o.Unexamined / float64(o.Events) / k
			dead += 100 * o.Share(o.Dead) / k
			med += float64(o.Median().Milliseconds()) / k
			worst += float64(o.Worst.Milliseconds()) / k
			ds = append(ds, fmt.Sprintf("%.1f(%.1f)", 100*o.Share(o.Dead), o.XS))
ws, us = append(ws, int(o.Worst.Milliseconds())), append(us, int(o.ShedUntil.Milliseconds()/100))
		}
		fmt.Printf("%-7s shed %5.1f unex %5.1f dead %5.2f med %4.0f worst %4.0f max %d until %v\n", c.n, shed, unex, dead, med, worst, slices.Max(ws), map[bool]any{false: us, true: ds}[c.n[0] == 109 || c.n[0] == 110])
	}
}
