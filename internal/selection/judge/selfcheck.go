package judge

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// A model file can change after [Check], and each child loads its own copy. So a child takes an algorithm's fingerprint
// itself before it first uses it, and again after any set-up that reads or maps a file. It exits if that is not the stored one.

var errDiffered = errors.New("judging processes keep giving other fingerprints than the menu's, though a new one does not")

// mostDifferences is how many children in a row, each started in the last one's place, may differ from a fingerprint
// that Check confirms. Then no file is the cause: the algorithm keeps something of its first set-up for the whole process.
const mostDifferences = 3

// stateful has such algorithms, by name. Only Check can vouch for them, and it takes out one that really differs.
var stateful sync.Map

// passedCheck is a fingerprint that a child has given.
type passedCheck struct {
	basis xxh3.Uint128
	menu.Fingerprint
}

// checkSelf follows an instance's set-up, and returns only if the algorithm is the menu's. read says that the set-up read something.
func (c *child) checkSelf(instance int, read bool) {
	ev := c.evaluators[c.lastUsed]
	stored := ev.menu.StoredFingerprint(instance)
	checked := instance
	if stored.Hash == "" { // earlier versions of Kestrel stored a fingerprint only under stage one's constants
		checked = ev.menu.AlgorithmOf(instance)
		stored = ev.menu.StoredFingerprint(checked)
	}
	if !stored.Binding() || parcel.SetOfBytes(c.slot.unchecked[:c.slot.uncheckedBytes]).Has(checked) {
		return
	}
	check := passedCheck{ev.menu.Basis(checked), stored}
	if c.passed[check] && !read {
		return
	}
	cpu := c.cpu
	c.compare(ev, checked, c.slot.briefest(checked, stored))
	c.passed[check] = true
	ev.RepeatSetUps(instance, func(repeated int, setUp func()) {
		c.Enter(repeated)
		c.state.settingUp.Store(true)
		setUp()
	})
	c.cpu = cpu
}

// compare exits unless the instance gives the stored fingerprint. Set-ups can take long, so a hasty sample is tried first.
func (c *child) compare(ev *evaluator, instance int, stored menu.Fingerprint) {
	algorithm, same := ev.menu.AlgorithmOf(instance), false
	c.Enter(instance)
	c.state.checked.Store(int32(algorithm))
	c.state.passedBefore.Store(c.everPassed[ev.menu.Algorithms[algorithm].Name])
	c.state.checking.Store(true)
	c.state.settingUp.Store(false)
	defer func() { // also if Spec.Examples panics
		if !same {
			os.Exit(1)
		}
		c.Enter(instance)
		c.state.checking.Store(false)
	}()
	gives := func(hasty bool) bool {
		return formatHash(ev.Sample(instance, stored.Events, hasty).Hash) == stored.Hash
	}
	same = gives(true) || gives(false)
	c.everPassed[ev.menu.Algorithms[algorithm].Name] = same
}

// reads calls do, and reports whether the process read anything meanwhile, or mapped a file. If the kernel does not say, it may have.
func reads(do func()) bool {
	mapped := mappedFiles()
	before, own := bytesRead()
	do()
	after, _ := bytesRead()
	return after != before+own || own == 0 || !bytes.Equal(mapped, mappedFiles())
}

// mappedFiles is the lines of this process's map that name a file.
func mappedFiles() (lines []byte) {
	text, _ := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(text) {
		if bytes.Contains(line, []byte(" /")) {
			lines = append(lines, line...)
		}
	}
	return lines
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
	for tries := 0; tries <= mostDifferences*p.shared.children; tries++ {
		unchecked := b.Menu.Instances(statefulOf(b.Menu))
		if b.Full || tries > 0 || !unchecked.Empty() {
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
		b.unchecked, b.briefs = unchecked.Union(uncheckable(b.Menu, own)), briefsIn(b.Menu, own)
		used, err := p.run(ctx, b, out)
		if cpu += used; !errors.Is(err, errDiffered) {
			return cpu, err
		}
	}
	return cpu, errDiffered
}

func statefulOf(m *menu.Menu) (algorithms parcel.Set) {
	for i := range m.Algorithms {
		if _, is := stateful.Load(m.Algorithms[i].Name); is {
			algorithms = algorithms.Union(parcel.SetOf(i))
		}
	}
	return algorithms
}

// uncheckable is the instances whose fingerprints leave out events that the menu does not name, as in one that was
// stored before menus named them. A child would die on those events.
func uncheckable(m *menu.Menu, own map[string]string) (instances parcel.Set) {
	for _, i := range m.AllInstances() {
		if menu.FingerprintIn(own, m.FingerprintName(i)).Events != m.StoredFingerprint(i).Events {
			instances = instances.Union(parcel.SetOf(i))
		}
	}
	return instances
}
