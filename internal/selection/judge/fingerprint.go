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
	// interrupted means that the watchdog, or something outside, has ended a child. The machine may be to blame for that.
	interrupted bool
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

// fingerprint takes one instance's, on its whole sample as [menu.Fingerprint.Events] gives that. If the algorithm ends
// its process, as it may on the fixed events of a detector that is not its own, it is given the events one at a time,
// so that a death hides only one event's rows.
func (p *printer) fingerprint(ctx context.Context, instance int, whole string) (taken, error) {
	if f, err := p.over(ctx, instance, whole); err != nil || f.Binding() {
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
		} else if whole != p.menu.WholeSample(instance) { // the examples are borrowed, and are not wanted
			break
		}
		r, err := p.hash(ctx, instance, word)
		if err != nil {
			return taken{}, err
		} else if room -= len(word) + 1; room < 0 || r.sampled.NoSuchEvent || r.death != alive && r.culprit == noAlgorithm { // the last is Spec.Examples itself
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
		return allFatal, nil
	}
	return p.over(ctx, instance, strings.Join(survived, " "))
}

var allFatal = taken{Fingerprint: menu.Fingerprint{Hash: menu.FatalFingerprint}}

// over takes a fingerprint that has the given Events.
func (p *printer) over(ctx context.Context, instance int, places string) (taken, error) {
	r, err := p.hash(ctx, instance, places)
	if err != nil || r.death != alive || r.sampled.NoSuchEvent {
		return allFatal, err
	}
	return taken{Fingerprint: menu.Fingerprint{Hash: formatHash(r.sampled.Hash), Events: places}, evidence: r.sampled.Evidence}, nil
}

func formatHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }

// hash has the child run an instance on some events of its sample.
func (p *printer) hash(ctx context.Context, instance int, places string) (result, error) {
	return p.ask(ctx, Batch{Boards: menu.FixedBoards, fingerprints: true, places: places}, instance)
}

// ask has the child do a batch's task for one instance. A death from outside counts only if it happens every time.
func (p *printer) ask(ctx context.Context, b Batch, instance int) (last result, err error) {
	if p.pool == nil {
		if p.arena, err = NewArena(1); err != nil { // the child has the events already
			return last, err
		}
		if p.pool, err = newPool(PoolConfig{Arena: p.arena, Workers: 1, Quiet: true}, 0); err != nil {
			return last, err
		}
	}
	b.Menu, b.IDs, b.alone = p.menu, []uint64{uint64(instance)}, true
	b.onResult = func(_ int, r *result) { last = *r }
	for range maxBlamelessTries {
		if _, err = p.pool.run(ctx, b, make([]parcel.Outcome, 1)); err != nil || last.death != killed {
			break
		}
	}
	p.interrupted = p.interrupted || last.death == hung || last.death == killed
	return last, err
}

// fingerprint is the child's side of hash.
func (c *child) fingerprint(ev *evaluator, e *entry) {
	e.sampled = ev.Sample(int(e.id), string(c.slot.places[:c.slot.placesBytes]), false)
	c.Enter(noAlgorithm)
}
