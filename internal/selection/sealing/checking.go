package sealing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sample"
)

// checking runs a release's algorithms on its sample, and records the results in its manifest.
type checking struct {
	host     *engine.Host
	hash     release.Hash
	manifest *release.Manifest
	strict   bool
	events   []event.Event
}

func (c *checking) add(events []event.Event) (places release.Numbers) {
	for _, e := range events {
		places, c.events = append(places, len(c.events)), append(c.events, e)
	}
	return places
}

// chooseEvents gives each algorithm the first of these that has events: its own examples, the examples of the algorithms
// that it needs, the folder's recorded events, and the synthetic detector's fixed events.
func (c *checking) chooseEvents(recorded []event.Event) {
	inFolder, fixed := c.add(recorded), c.add(sample.Fixed())
	chosen := make([]release.Numbers, len(c.manifest.Algorithms))
	for i := range c.manifest.Algorithms {
		a := &c.manifest.Algorithms[i]
		needed, fault := c.neededBy(a)
		a.Sample.Fault = cmp.Or(a.Sample.Fault, fault)
		var borrowed release.Numbers
		for _, need := range needed {
			borrowed = append(borrowed, need.Sample.Events...)
		}
		slices.Sort(borrowed)
		choices := []release.Numbers{a.Sample.Events, borrowed, inFolder, fixed}
		if chosen[i] = choices[slices.IndexFunc(choices, func(n release.Numbers) bool { return len(n) > 0 })]; a.BuiltIn {
			chosen[i] = fixed
		}
	}
	for i := range chosen {
		c.manifest.Algorithms[i].Sample.Events = chosen[i]
	}
}

// neededBy lists all that an algorithm needs, directly or not. It gives a fault if any is missing, or if some form a circle.
func (c *checking) neededBy(a *release.Algorithm) (needed []*release.Algorithm, fault string) {
	var visit func(chain ...*release.Algorithm)
	visit = func(chain ...*release.Algorithm) {
		for _, name := range chain[len(chain)-1].Needs {
			switch need := c.manifest.Find(name, 0); {
			case need == nil:
				fault = fmt.Sprintf("it needs %s, which the release lacks", name)
			case slices.Contains(chain, need):
				fault = fmt.Sprintf("it needs %s, and algorithms may not need each other in a circle", name)
			case !slices.Contains(needed, need):
				needed = append(needed, need)
				visit(append(chain, need)...)
			}
		}
	}
	visit(a)
	return needed, fault
}

// checkAll checks every algorithm. Those that have the same events are set up together.
func (c *checking) checkAll(ctx context.Context) error {
	var groups [][]*release.Algorithm
	for i := range c.manifest.Algorithms {
		a := &c.manifest.Algorithms[i]
		if a.Sample.Fault != "" {
			if err := c.record(a, release.Sample{Fault: a.Sample.Fault}); err != nil {
				return err
			}
		} else if at := slices.IndexFunc(groups, func(g []*release.Algorithm) bool { return slices.Equal(g[0].Sample.Events, a.Sample.Events) }); at >= 0 {
			groups[at] = append(groups[at], a)
		} else {
			groups = append(groups, []*release.Algorithm{a})
		}
	}
	for _, group := range groups {
		for len(group) > 0 {
			var err error
			if group, err = c.checkGroup(ctx, group); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkGroup checks some algorithms. If one cannot be set up, checkGroup returns those that do not need that one.
func (c *checking) checkGroup(ctx context.Context, group []*release.Algorithm) (left []*release.Algorithm, err error) {
	var instances []*boundary.Instance
	for _, a := range group {
		instances = append(instances, engine.WithDefaults(c.manifest, a))
	}
	bench, err := c.host.NewBench(c.hash, instances, c.events)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, bench.Close()) }()
	var failed *engine.SetUpError
	for i, a := range group {
		var found release.Sample
		if failed == nil {
			if found, err = c.check(ctx, bench, instances[i], a.Sample.Events); err != nil && (!errors.As(err, &failed) || c.strict) {
				return nil, err
			}
		}
		if failed != nil {
			if !slices.ContainsFunc(boundary.WithNeeds(instances[i]), func(i *boundary.Instance) bool { return i.Key() == failed.Instance.Key() }) {
				left = append(left, a)
				continue
			}
			found.Problem = failed.Error()
		}
		if err := c.record(a, found); err != nil {
			return nil, err
		}
	}
	return left, nil
}

// check runs an instance on its events in batches, then alone, and then shuffled. All three must give the same tables.
func (c *checking) check(ctx context.Context, bench *engine.Bench, instance *boundary.Instance, places []int) (release.Sample, error) {
	bench.DeadBatches = 0
	trials, err := bench.Run(ctx, instance, places, false)
	if err != nil {
		return release.Sample{}, err
	}
	places, tables := engine.Survivors(places, trials)
	if bench.DeadBatches > 0 && len(places) == len(trials) {
		return release.Sample{Fault: "it crashes or hangs on a batch of the sample's events, though on none of them alone"}, nil
	}
	shuffled := slices.Clone(places)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for _, way := range []struct {
		name   string
		order  []int
		singly bool
	}{{"it is run again, alone", places, true}, {"the sample is shuffled", shuffled, false}} {
		again, err := bench.Run(ctx, instance, way.order, way.singly)
		if err != nil {
			return release.Sample{}, err
		}
		for i, place := range way.order {
			if at, _ := slices.BinarySearch(places, place); again[i].Death != engine.Alive || !bytes.Equal(sample.Text(again[i].Table), sample.Text(tables[at])) {
				return release.Sample{Fault: fmt.Sprintf("it gives other rows for event %d of the sample when %s. Rows must not depend on "+
					"earlier events, the size of a batch, a clock or random numbers", c.events[place].ID, way.name)}, nil
			}
		}
	}
	found := release.Sample{Events: places, Rows: sample.Hash(tables), Evidence: sample.Evidence(tables)}
	if at := slices.IndexFunc(tables, func(t boundary.Table) bool { return t.Status == boundary.Failed }); at >= 0 && found.Evidence == release.NoRows {
		found.Problem = "it fails with: " + tables[at].Message
	} else if len(tables) == 0 {
		found.Problem = "it crashes or hangs on every event"
	}
	return found, nil
}

func (c *checking) record(a *release.Algorithm, found release.Sample) error {
	switch a.Sample = found; {
	case !c.strict || a.BuiltIn || a.Drill || a != c.manifest.Find(a.Name, 0):
	case found.Fault != "":
		return fmt.Errorf("algorithm %s cannot be used: %s", a.Name, found.Fault)
	case found.Evidence == release.NoRows:
		return fmt.Errorf("algorithm %s gives no rows, or only zeros, on every event of the sample, so no machine's arithmetic could be checked: %s", a.Name,
			cmp.Or(found.Problem, "put a .raw file in the folder, with events in which it finds something; `kestrel export --format raw` writes such files"))
	}
	return nil
}
