package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	lead   = 500 * time.Millisecond // from the last connection to the beam
	giveUp = 5 * time.Second        // after the beam
	credit = 3
	// notice is how far ahead sources learn of a slot, so that none is late for it.
	notice = 3 * time.Millisecond
)

// port is the coordinator's record of one builder.
type port struct {
	number  int
	conn    net.Conn
	sources [sources]*source
	open    []int // slices
	freeAt  time.Time
	given   int // when it last got a slice, so that equals take turns
}

type news struct {
	from  *port
	slice int
	dead  bool
}

// coordinator gives slices to builders, and again if one dies. It shares the sources'
// memory and clock, so a calendar changes at all of them at once and for free.
type coordinator struct {
	sizes [][sources]int
	mean  [sources]int
	ports []*port // the living
	todo  []int
	given int
}

func newCoordinator(sizes [][sources]int) *coordinator {
	c := &coordinator{sizes: sizes, mean: meanMessages()}
	for i := range *builders {
		c.ports = append(c.ports, &port{number: i})
	}
	return c
}

func (p *port) listen(inbox chan<- news) {
	for {
		_ = p.conn.SetReadDeadline(time.Now().Add(patience))
		done, err := readWord(p.conn)
		if inbox <- (news{p, done[0], err != nil}); err != nil {
			return
		}
	}
}

// run takes the beam, and prints its events, the bytes built, the slices left, the seconds taken and the worst residence.
func (c *coordinator) run(ctx context.Context) {
	inbox := make(chan news, 1024)
	for _, p := range c.ports {
		go p.listen(inbox)
	}
	period, start := slicePeriod(), time.Now().Add(lead)
	ctx, cancel := context.WithDeadline(ctx, start.Add(*length+giveUp))
	defer cancel()
	var cut, built, bytes int
	var worst time.Duration
	done := make([]bool, len(c.sizes))
	for next := time.After(time.Until(start.Add(period))); built < len(c.sizes) && ctx.Err() == nil; c.assign() {
		select {
		case <-ctx.Done():
			worst = max(worst, time.Since(start)-period*time.Duration(slices.Index(done, false)))
		case <-next:
			if c.todo, cut = append(c.todo, cut), cut+1; cut < len(c.sizes) {
				next = time.After(time.Until(start.Add(period * time.Duration(cut+1))))
			}
		case n := <-inbox:
			if n.dead {
				c.ports = slices.DeleteFunc(c.ports, func(p *port) bool { return p == n.from })
				c.todo = slices.Concat(n.from.open, c.todo)
			} else if at := slices.Index(n.from.open, n.slice); at >= 0 {
				n.from.open, done[n.slice], built = slices.Delete(n.from.open, at, at+1), true, built+1
				worst = max(worst, time.Since(start)-period*time.Duration(n.slice))
				for _, size := range c.sizes[n.slice] {
					bytes += size
				}
			}
		}
	}
	// Rate is reckoned from the first slice's cut, before which nothing can move.
	fmt.Println(len(c.sizes)**sliceEvents, bytes, len(c.sizes)-built, (time.Since(start) - period).Seconds(), worst.Milliseconds())
}

func (c *coordinator) assign() {
	for ; len(c.todo) > 0 && len(c.ports) > 0; c.todo = c.todo[1:] {
		p := slices.MinFunc(c.ports, func(a, b *port) int {
			if *discipline == grants && len(a.open) != len(b.open) {
				return len(a.open) - len(b.open)
			}
			return a.given - b.given
		})
		if *discipline == grants && len(p.open) >= credit {
			return
		}
		c.given++
		p.open, p.given = append(p.open, c.todo[0]), c.given
		if *discipline == grants {
			word{c.todo[0]}.send(p.conn)
		} else {
			c.timetable(p, c.todo[0])
		}
	}
}

// timetable gives each source a slot on the port, as wide as its share of the bytes.
// Each port starts at another source: the barrel shift.
func (c *coordinator) timetable(p *port, slice int) {
	if now := time.Now().Add(notice); p.freeAt.Before(now) {
		p.freeAt = now
	}
	for i := range sources {
		s := (p.number*sources / *builders + i) % sources
		var span time.Duration
		switch *discipline {
		case calendar:
			span = wireTime(float64(c.mean[s]) / *fill)
		case oracle:
			span = wireTime(float64(c.sizes[slice][s]) / *fill)
		}
		p.sources[s].slots <- slot{slice, p.freeAt, span}
		p.freeAt = p.freeAt.Add(span)
	}
}
