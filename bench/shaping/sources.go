package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/link"
)

// burstBytes is how much a source on a timetable sends at once: TCP's first flight.
const burstBytes = 10*1448 - wordBytes

var padding [8 << 20]byte

// slot is a source's turn in a timetable. With no span it sends at once.
type slot struct {
	slice int
	start time.Time
	span  time.Duration
}

// source is one source's link to one builder. Each is a goroutine that wakes by itself, as a machine would.
type source struct {
	conn  net.Conn
	index int
	sizes [][sources]int
	slots chan slot
}

func runSources(ctx context.Context) error {
	sizes, err := messages()
	if err != nil {
		return err
	}
	listener, err := link.ListenTCP(*sourcesAt)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	fmt.Println("listening")
	c := newCoordinator(sizes)
	for range *builders * (sources + 1) {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		hello, err := readWord(conn)
		if err != nil {
			return err
		}
		p := c.ports[hello[0]]
		if hello[1] == sources {
			p.conn = conn
			continue
		}
		s := &source{conn: conn, index: hello[1], sizes: sizes, slots: make(chan slot, 2*len(sizes))}
		if p.sources[s.index] = s; *discipline == grants {
			go s.answerGrants()
		} else {
			go s.keepTimetable()
		}
	}
	fmt.Println("starting")
	c.run(ctx)
	<-ctx.Done()
	return nil
}

func (s *source) send(slice, bytes, left int) {
	_, _ = (&net.Buffers{word{slice, bytes, left}.append(nil), padding[:bytes]}).WriteTo(s.conn)
}

func (s *source) answerGrants() {
	for {
		g, err := readWord(s.conn)
		if err != nil {
			return
		}
		left := s.sizes[g[0]][s.index] - g[2]
		s.send(g[0], min(left, g[1]), max(left-g[1], 0))
	}
}

// keepTimetable spreads each message evenly over its slot. A source that wakes late sends what is due.
func (s *source) keepTimetable() {
	for turn := range s.slots {
		size := s.sizes[turn.slice][s.index]
		if turn.span == 0 {
			s.send(turn.slice, size, 0)
			continue
		}
		for sent := 0; sent < size; sent += burstBytes {
			sleepUntil(turn.start.Add(turn.span * time.Duration(sent) / time.Duration(size)))
			bytes := min(burstBytes, size-sent)
			s.send(turn.slice, bytes, size-sent-bytes)
		}
	}
}

// sleepUntil ends in the kernel's sleep, since Go's timers can be a millisecond late.
func sleepUntil(t time.Time) {
	time.Sleep(time.Until(t) - 1500*time.Microsecond)
	for wait := time.Until(t); wait > 0; wait = time.Until(t) {
		span := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&span, nil)
	}
}
