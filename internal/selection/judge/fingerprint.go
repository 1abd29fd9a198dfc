package judge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/goworker"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/sample"
	"valmont.example/kestrel/trigger"
)

// An algorithm that belongs to no release is known only by its fingerprint: a hash of its rows on the fixed events and on
// its examples. That holds for the built-in algorithms, and for those of menus that earlier versions of Kestrel stored.

// errUnfinished ends a comparison that a hang has spoiled. The machine may be to blame for that.
var errUnfinished = errors.New("an algorithm hung, or was killed, while it was being checked")

// takeFingerprints takes the fingerprint of each of a menu's instances that belongs to no release. If the menu has
// fingerprints, it takes only those, on the same events. interrupted reports whether a process hung or was killed.
func takeFingerprints(ctx context.Context, m *menu.Menu) (found map[string]string, interrupted bool, err error) {
	p := &printer{menu: m, described: m.DescribeInstances(), found: map[string]string{}}
	var builtIn []int // these share one process, since none of them can fail to start
	for _, number := range m.AllInstances() {
		isOwn := func(i *boundary.Instance) bool { return !builtin.Has(i.Name, i.Version) }
		switch {
		case m.ReleaseOf(number) != "" || m.Fingerprints != nil && !m.StoredFingerprint(number).Binding():
		case !slices.ContainsFunc(boundary.WithNeeds(p.described[number]), isOwn):
			builtIn = append(builtIn, number)
		default:
			if err := p.takeOwn(ctx, number); err != nil {
				return nil, false, err
			}
		}
	}
	err = p.take(ctx, sample.Fixed(), builtIn...)
	return p.found, p.interrupted, err
}

type printer struct {
	menu        *menu.Menu
	described   map[int]*boundary.Instance
	found       map[string]string
	interrupted bool
}

// takeOwn takes the fingerprint of an instance that is not built in. An algorithm that has no examples borrows those of
// the algorithms that it needs, if its stored fingerprint says so.
func (p *printer) takeOwn(ctx context.Context, number int) error {
	events := sample.Fixed()
	for sources, next := []*boundary.Instance{p.described[number]}, 0; next < len(sources); next++ {
		spec, _ := trigger.LookupVersion(sources[next].Name, sources[next].Version)
		examples, err := goworker.Examples(spec)
		if err != nil {
			return fmt.Errorf("algorithm %s: %w", spec.Name, err)
		}
		if events = append(events, examples...); next == 0 && (spec.Examples != nil || p.menu.StoredFingerprint(number).Events == "") {
			break
		}
		for _, need := range sources[next].Needs {
			if !slices.Contains(sources, need) {
				sources = append(sources, need)
			}
		}
	}
	return p.take(ctx, events, number)
}

func (p *printer) take(ctx context.Context, events []event.Event, numbers ...int) (err error) {
	var instances []*boundary.Instance
	for _, number := range numbers {
		instances = append(instances, p.described[number])
	}
	bench, err := engine.NewHost(nil).NewBench("", instances, events)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, bench.Close()) }()
	for i, number := range numbers {
		chosen := p.menu.StoredFingerprint(number).Events
		places := placesIn(chosen, len(events))
		firstExample, _ := slices.BinarySearch(places, sample.FixedEvents)
		onFixed, fixedErr := tryOnOneDetector(ctx, bench, instances[i], places[:firstExample])
		onExamples, examplesErr := tryOnOneDetector(ctx, bench, instances[i], places[firstExample:])
		if err := cmp.Or(fixedErr, examplesErr); err != nil {
			return err
		}
		trials := slices.Concat(onFixed, onExamples)
		p.interrupted = p.interrupted || slices.ContainsFunc(trials, func(t engine.Trial) bool { return t.Death == engine.Hung || t.Death == engine.Killed })
		fingerprintOf(chosen, places, trials).AddTo(p.found, p.menu.FingerprintName(number))
	}
	return nil
}

// tryOnOneDetector counts a set-up that fails as a failure on every event, and one that crashes as a crash on every event.
func tryOnOneDetector(ctx context.Context, bench *engine.Bench, instance *boundary.Instance, places []int) ([]engine.Trial, error) {
	trials, err := bench.Run(ctx, instance, places, false)
	if failed, ok := errors.AsType[*engine.SetUpError](err); ok && failed.Survived {
		return make([]engine.Trial, len(places)), nil
	} else if ok {
		return slices.Repeat([]engine.Trial{{Death: engine.Crashed}}, len(places)), nil
	}
	return trials, err
}

// placesIn reads a [menu.Fingerprint.Events], for a sample with that many events.
func placesIn(chosen string, events int) (places []int) {
	words := strings.Fields(chosen)
	for place := range events {
		if chosen == "" || chosen == menu.WithBorrowed || slices.Contains(words, strconv.Itoa(place)) {
			places = append(places, place)
		}
	}
	return places
}

// fingerprintOf hashes an instance's trials. If some events are left out, the hash covers the places of the others too.
func fingerprintOf(chosen string, places []int, trials []engine.Trial) menu.Fingerprint {
	survived, tables := engine.Survivors(places, trials)
	if len(survived) == 0 {
		return menu.Fingerprint{Hash: menu.FatalFingerprint}
	} else if len(survived) == len(places) && (chosen == "" || chosen == menu.WithBorrowed) {
		return menu.Fingerprint{Hash: sample.Hash(tables), Events: chosen}
	}
	var text []byte
	var words []string
	for i, place := range survived {
		text, words = fmt.Appendf(text, "%d %x\n", place, xxh3.Hash(sample.Text(tables[i]))), append(words, strconv.Itoa(place))
	}
	return menu.Fingerprint{Hash: fmt.Sprintf("%016x", xxh3.Hash(text)), Events: strings.Join(words, " ")}
}
