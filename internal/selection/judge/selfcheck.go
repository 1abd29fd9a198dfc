package judge

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// A model file can change after [Check], and each child loads its own copy. So a child takes an algorithm's fingerprint
// itself before it first uses it, and again after any set-up that reads a file. It exits if that is not the stored one.

var errDiffered = errors.New("judging processes keep giving other fingerprints than the menu's, though a new one does not; an algorithm may remember earlier events")

// passedCheck is a fingerprint that a child has given.
type passedCheck struct {
	basis xxh3.Uint128
	menu.Fingerprint
}

// checkSelf follows an instance's set-up, and returns only if the algorithm is the menu's. read says that the set-up read something.
func (c *child) checkSelf(instance int, read bool) {
	ev := c.evaluators[c.lastUsed]
	algorithm := ev.menu.AlgorithmOf(instance)
	stored := menu.FingerprintIn(ev.menu.Fingerprints, ev.menu.Algorithms[algorithm].Name)
	if !stored.Binding() || parcel.SetOfBytes(c.slot.unchecked[:c.slot.uncheckedBytes]).Has(algorithm) {
		return
	}
	check := passedCheck{ev.menu.Basis(algorithm), stored}
	if c.passed[check] && !read {
		return
	}
	c.Enter(instance)
	c.state.checking.Store(true)
	c.state.settingUp.Store(false)
	cpu, same := c.cpu, false
	defer func() { // also if Spec.Examples panics
		if !same {
			os.Exit(1)
		}
		c.cpu, c.passed[check] = cpu, true
		c.Enter(instance)
		c.state.checking.Store(false)
	}()
	hash, _ := ev.hash(algorithm, stored.Events)
	same = formatHash(hash) == stored.Hash
}

// reads calls do, and reports whether the process read anything meanwhile. If the kernel does not say, it may have.
func reads(do func()) bool {
	before, own := bytesRead()
	do()
	after, _ := bytesRead()
	return after != before+own || own == 0
}

// bytesRead is what this process had read before the call, and what the call has read.
func bytesRead() (before, own int) {
	text, _ := os.ReadFile("/proc/self/io")
	line, _, _ := bytes.Cut(text, []byte("\n"))
	before, _ = strconv.Atoi(string(bytes.TrimPrefix(line, []byte("rchar: "))))
	return before, len(text)
}

// runChecked is run, for a menu that this machine has not been found to differ from. The beam does not wait for Check,
// which can take minutes, unless a child has differed. Check then tells whether only that child's model was out of date.
func (p *Pool) runChecked(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, err error) {
	for tries := 0; tries <= p.shared.children; tries++ {
		if b.Full || tries > 0 {
			if err := Check(ctx, b.Menu); ctx.Err() != nil {
				return cpu, nil
			} else if err != nil {
				return cpu, err
			}
		}
		own := foundSoFar(b.Menu)
		if err := firstChange(b.Menu, own); err != nil {
			return cpu, err
		}
		b.unchecked = uncheckable(b.Menu, own)
		used, err := p.run(ctx, b, out)
		if cpu += used; !errors.Is(err, errDiffered) {
			return cpu, err
		}
	}
	return cpu, errDiffered
}

// uncheckable is the algorithms whose fingerprints leave out events that the menu does not name, as in one that was
// stored before menus named them. A child would die on those events.
func uncheckable(m *menu.Menu, own map[string]string) (algorithms parcel.Set) {
	for i, spec := range m.Algorithms {
		if menu.FingerprintIn(own, spec.Name).Events != menu.FingerprintIn(m.Fingerprints, spec.Name).Events {
			algorithms = algorithms.Union(parcel.SetOf(i))
		}
	}
	return algorithms
}
