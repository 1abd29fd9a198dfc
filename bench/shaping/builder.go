package main

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"valmont.example/kestrel/internal/link"
	"valmont.example/kestrel/internal/pace"
	"valmont.example/kestrel/internal/site"
)

// The product's window and pieces at an MTU of 1500.
const windowBytes, pieceBytes = 64 * 1448, 16 * 1448

// want is a source's message, or the rest of it, that is yet to be granted.
type want struct{ source, had, left int }

type building struct {
	slice   int
	waiting []want
}

type builder struct {
	links [sources + 1]net.Conn // the last is to the coordinator

	mu      sync.Mutex
	whole   map[int]int // messages, by slice
	queue   []*building // oldest first
	granted [sources][]word
	taken   int
}

func runBuilder(ctx context.Context, number int) error {
	b := &builder{whole: map[int]int{}}
	for s := range b.links {
		conn, err := link.DialTCP(ctx, site.Node{}, *sourcesAt)
		if err != nil {
			return err
		}
		word{number, s}.send(conn)
		b.links[s] = conn
	}
	for s := range sources {
		go b.receive(s)
	}
	go b.takeSlices(number * sources / *builders)
	for pace.Sleep(ctx, patience/4) {
		word{-1}.send(b.links[sources])
	}
	return nil
}

func (b *builder) takeSlices(first int) {
	for mean := meanMessages(); ; first++ {
		assign, err := readWord(b.links[sources])
		if err != nil {
			return
		}
		job := &building{slice: assign[0]}
		for i := range sources {
			s := (first + i) % sources
			job.waiting = append(job.waiting, want{source: s, left: mean[s] * 9 / 8})
		}
		b.mu.Lock()
		b.queue = append(b.queue, job)
		b.grant()
		b.mu.Unlock()
	}
}

// grant fills the window, oldest slice first.
func (b *builder) grant() {
	for _, job := range b.queue {
		for ; len(job.waiting) > 0; job.waiting = job.waiting[1:] {
			w := job.waiting[0]
			pieces := (w.left + pieceBytes - 1) / pieceBytes
			g := word{job.slice, (w.left + pieces - 1) / pieces, w.had}
			if b.taken+g[1] > windowBytes {
				return
			}
			b.taken, b.granted[w.source] = b.taken+g[1], append(b.granted[w.source], g)
			g.send(b.links[w.source])
		}
	}
}

func (b *builder) receive(source int) {
	for in := bufio.NewReaderSize(b.links[source], 64<<10); ; {
		piece, err := readWord(in)
		if err == nil {
			_, err = in.Discard(piece[1])
		}
		if err != nil {
			return
		}
		b.landed(source, piece[0], piece[1], piece[2])
	}
}

func (b *builder) landed(source, slice, bytes, left int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left == 0 {
		if b.whole[slice]++; b.whole[slice] == sources {
			word{slice}.send(b.links[sources])
		}
	}
	if *discipline != grants {
		return
	}
	g := b.granted[source][0]
	b.taken, b.granted[source] = b.taken-g[1], b.granted[source][1:]
	for _, job := range b.queue {
		if job.slice == slice && left > 0 {
			job.waiting = append(job.waiting, want{source, g[2] + bytes, left})
		}
	}
	for len(b.queue) > 0 && b.whole[b.queue[0].slice] == sources {
		b.queue = b.queue[1:]
	}
	b.grant()
}

// patience is how long a builder may be silent, as in the product with 480 readouts.
const patience = 284 * time.Millisecond
