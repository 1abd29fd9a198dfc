package judge

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// mostHangs is after how many hangs the rest of the fixed events, or of the examples, is left out.
const mostHangs = 2

// mostPlacesBytes bounds a fingerprint's Events, and leaves room for over 10,000 examples.
const mostPlacesBytes = 64 << 10

// printer takes the fingerprints of a menu's algorithms, in a child that it starts when it needs one.
type printer struct {
	menu  *menu.Menu
	arena *Arena
	pool  *Pool
}

func (p *printer) close() (err error) {
	if p.pool != nil {
		err = p.pool.Close()
	}
	if p.arena != nil {
		err = errors.Join(err, p.arena.Close())
	}
	return err
}

// fingerprint takes one algorithm's. If it ends its process, as it may on the fixed events of a detector that is not
// its own, it is given the events one at a time, so that a death hides only one event's rows.
func (p *printer) fingerprint(ctx context.Context, algorithm int) (menu.Fingerprint, error) {
	if f, err := p.over(ctx, algorithm, ""); err != nil || f.Binding() {
		return f, err
	}
	var survived []string
	var fixedHangs, exampleHangs int
	for place, room := 0, mostPlacesBytes; exampleHangs < mostHangs; place++ {
		hangs, word := &exampleHangs, strconv.Itoa(place)
		if place < menu.FixedEvents {
			if hangs = &fixedHangs; fixedHangs == mostHangs {
				continue
			}
		}
		r, err := p.hash(ctx, algorithm, word)
		if err != nil {
			return menu.Fingerprint{}, err
		} else if room -= len(word) + 1; room < 0 || r.noSuchEvent || r.death != alive && r.culprit == noAlgorithm { // the last is Spec.Examples itself
			break
		}
		switch r.death {
		case alive:
			survived = append(survived, word)
		case hung:
			*hangs++
		default:
		}
	}
	if len(survived) == 0 {
		return menu.Fingerprint{Hash: menu.FatalFingerprint}, nil
	}
	return p.over(ctx, algorithm, strings.Join(survived, " "))
}

// over takes a fingerprint that has the given Events.
func (p *printer) over(ctx context.Context, algorithm int, places string) (menu.Fingerprint, error) {
	r, err := p.hash(ctx, algorithm, places)
	if err != nil || r.death != alive || r.noSuchEvent {
		return menu.Fingerprint{Hash: menu.FatalFingerprint}, err
	}
	return menu.Fingerprint{Hash: formatHash(r.fingerprint), Events: places}, nil
}

func formatHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }

// hash has the child do one fingerprint's entry. A death from outside counts only if it happens every time.
func (p *printer) hash(ctx context.Context, algorithm int, places string) (last result, err error) {
	if p.pool == nil {
		if p.arena, err = NewArena(1); err != nil { // the child has the events already
			return last, err
		}
		if p.pool, err = newPool(PoolConfig{Arena: p.arena, Workers: 1, Quiet: true}, 0); err != nil {
			return last, err
		}
	}
	b := Batch{
		Menu: p.menu, Boards: menu.FixedBoards, IDs: []uint64{uint64(algorithm)}, fingerprints: true, places: places, alone: true,
		onResult: func(_ int, r *result) { last = *r },
	}
	for range maxBlamelessTries {
		if _, err = p.pool.run(ctx, b, make([]parcel.Outcome, 1)); err != nil || last.death != killed {
			break
		}
	}
	return last, err
}

// fingerprint is the child's side of hash.
func (c *child) fingerprint(ev *evaluator, e *entry) {
	hash, exist := ev.hash(int(e.id), string(c.slot.places[:c.slot.placesBytes]))
	e.fingerprint, e.noSuchEvent = hash, !exist
	c.Enter(noAlgorithm)
}

func (ev *evaluator) hash(algorithm int, places string) (hash uint64, exist bool) {
	if places == "" {
		return ev.Fingerprint(algorithm), true
	}
	return ev.FingerprintOn(algorithm, places)
}
