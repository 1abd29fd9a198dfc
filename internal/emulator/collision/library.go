// Package collision simulates the library of collisions that the generator
// draws on, and maps event IDs to them.
//
// Everything follows from the scenario, with the same bytes on every processor
// and for any division of the boards among readouts.
package collision

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/emulator/trap"
	"valmont.example/kestrel/internal/site/scenario"
)

// Library holds some boards' payloads for every collision. It never changes,
// so it is safe for concurrent use.
type Library struct {
	mix
	firstBoard int
	collisions []collision
}

type collision struct {
	Truth
	payloads
	// base is the collision on which a signal from a file is overlaid. Its payloads are used for the boards that the
	// signal does not hit.
	base *collision
}

// NewLibrary simulates boards firstBoard to firstBoard+boards-1, on all cores.
func NewLibrary(sc scenario.Scenario, firstBoard, boards int) (*Library, error) {
	if firstBoard < 0 || boards < 1 || firstBoard+boards > sc.Detector.Boards {
		return nil, fmt.Errorf("boards %d to %d are not among the detector's %d", firstBoard, firstBoard+boards-1, sc.Detector.Boards)
	}
	signals, err := readSignals(sc)
	if err != nil {
		return nil, err
	}
	shares := shares(sc.Menu, len(signals.visible) > 0)
	l := &Library{mix: newMix(sc, shares), firstBoard: firstBoard}
	for process, r := range recipe {
		l.ordinary[process] = l.addGenerated(sc.Seed, Process(process), r.collisions, false)
		l.busy[process] = l.addGenerated(sc.Seed, Process(process), r.collisions/busyOneIn, true)
	}
	generated := len(l.collisions)
	l.collisions = slices.Grow(l.collisions, 2*len(signals.visible)) // bases must not move
	l.ordinary[FromFile] = l.addSignals(sc.Seed, signals.visible, l.ordinary[Quiet])
	l.ordinary[FromFile].bounds = signals.bounds()
	l.busy[FromFile] = l.addSignals(sc.Seed, signals.sample(busyOneIn), l.busy[Quiet])

	conditions, err := l.tune(sc, shares)
	if err != nil {
		return nil, err
	}
	l.simulate(conditions, boards, 0, generated)
	l.simulate(conditions, boards, generated, len(l.collisions))
	return l, nil
}

func (l *Library) addGenerated(seed uint64, process Process, count int, busy bool) span {
	s := span{first: len(l.collisions), count: count}
	for range count {
		t := generate(newRandom(seed, forHardProcess, len(l.collisions), 0), process)
		t.Busy = busy
		l.collisions = append(l.collisions, collision{Truth: t})
	}
	return s
}

// addSignals puts each signal at the vertex of a quiet collision that has
// no muon of its own. The signal's particles come first in its truth.
func (l *Library) addSignals(seed uint64, signals [][]Particle, quiet span) span {
	first := len(l.collisions)
	for i := range signals {
		r := newRandom(seed, forHardProcess, len(l.collisions), 0)
		base := &l.collisions[quiet.first+r.below(quiet.count)]
		for base.Particles[0].Species == Muon {
			base = &l.collisions[quiet.first+r.below(quiet.count)]
		}
		particles := slices.Concat(signals[i], base.Particles)
		for j := range signals[i] {
			particles[j].Z0 = base.Particles[0].Z0
		}
		t := Truth{Process: FromFile, Busy: base.Busy, Particles: particles}
		l.collisions = append(l.collisions, collision{Truth: t, base: base})
	}
	return span{first: first, count: len(signals)}
}

func (l *Library) simulate(conditions *conditions, boards, from, to int) {
	var group sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		group.Go(func() {
			s := newSimulator(conditions, l.firstBoard, boards)
			for i := from + worker; i < to; i += workers {
				if c := &l.collisions[i]; c.base == nil {
					c.payloads = s.simulate(i, &c.Truth)
				} else {
					c.payloads = s.overlay(i, c.Particles[:len(c.Particles)-len(c.base.Particles)], &c.base.payloads)
				}
			}
		})
	}
	group.Wait()
}

// Len is the number of collisions, at least 4096.
func (l *Library) Len() int { return len(l.collisions) }

// Payload is what a board measured in a collision, a multiple of 8 bytes that
// the caller must not change. Boards have their numbers in the whole detector.
func (l *Library) Payload(collision, board int) []byte {
	c := &l.collisions[collision]
	payload := c.board(board - l.firstBoard)
	if len(payload) == 0 && c.base != nil {
		return c.base.board(board - l.firstBoard)
	}
	return payload
}

// Picker returns PickAll as a function that does not keep the payloads in memory.
func (l *Library) Picker() func(first uint64, picked []int32) {
	m := l.mix
	return m.PickAll
}

// Truth is what a collision was made from. It is for tests: nothing that
// judges events may use it.
func (l *Library) Truth(collision int) Truth { return l.collisions[collision].Truth }

// TrapBoard is the board whose payload must carry a trap.
const TrapBoard = trap.Board

// TrapKind is a way in which an event can break an algorithm.
type TrapKind string

// The traps.
const (
	TrapPanic TrapKind = trap.PanicPattern
	TrapExit  TrapKind = trap.ExitPattern
	TrapHang  TrapKind = trap.HangPattern
)

// Trap returns a copy of TrapBoard's payload, 16 bytes longer, that sets off
// the trap algorithm.
func Trap(kind TrapKind, payload []byte) []byte { return slices.Concat(payload, []byte(kind)) }
