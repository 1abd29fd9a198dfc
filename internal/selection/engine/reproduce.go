package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sample"
)

// ErrOtherArithmetic means that a machine does not reproduce a release's sample.
var ErrOtherArithmetic = errors.New("gives other rows on the release's sample here than where the release was sealed, " +
	"so this machine's arithmetic differs; see \"The same bits on every machine\" in docs/releases.md")

// Reproduce fails unless each of the engine's algorithms gives, bit for bit, the rows that it gave on the sample when its
// release was sealed. A hash proves that the code is the same, but a library may choose its instructions by the processor.
func (e *Engine) Reproduce(ctx context.Context) error {
	if err := e.awaitLoaded(ctx); err != nil || e.copy == nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- e.reproduce() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkedAlgorithm identifies a check whose result the host remembers.
type checkedAlgorithm struct {
	release release.Hash
	name    string
	version int
}

// checkSample ends the engine if it fails.
func (e *Engine) checkSample() (err error) {
	defer func() {
		if err != nil {
			e.end(err)
			err = e.Err()
		}
	}()
	var unchecked []*boundary.Instance
	for _, instance := range e.instances {
		a := e.copy.Manifest.Find(instance.Name, instance.Version)
		if found, checked := e.host.reproduced.Get(checkedAlgorithm{e.release, a.Name, a.Version}); found != nil {
			return found.(error)
		} else if !checked && len(a.Sample.Events) > 0 {
			unchecked = append(unchecked, WithDefaults(e.copy.Manifest, a))
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	return e.compareWithSample(unchecked)
}

func (e *Engine) compareWithSample(instances []*boundary.Instance) (err error) {
	file, err := os.ReadFile(filepath.Join(e.copy.Folder, release.SamplePath))
	if err != nil {
		return err
	}
	events, err := sample.Decode(file)
	if err != nil {
		return err
	}
	bench, err := e.host.NewBench(e.release, instances, events)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, bench.Close()) }()
	for _, instance := range instances {
		want := e.copy.Manifest.Find(instance.Name, instance.Version).Sample
		trials, err := bench.Run(e.life, instance, want.Events, false)
		if err = cmp.Or(err, e.copy.Untouched()); err != nil {
			return err
		}
		survived, tables := Survivors(want.Events, trials)
		if len(survived) < len(trials) { // this is not remembered, since the machine may only have been short of something
			return fmt.Errorf("algorithm %s of release %.12s crashes or hangs here on the release's sample; the processor may lack instructions that it uses", instance.Name, e.release)
		}
		if sample.Hash(tables) != want.Rows {
			err = fmt.Errorf("algorithm %s of release %.12s %w", instance.Name, e.release, ErrOtherArithmetic)
		}
		if e.host.reproduced.Add(checkedAlgorithm{e.release, instance.Name, instance.Version}, err); err != nil {
			return err
		}
	}
	return nil
}

// WithDefaults returns the instance of an algorithm that is run on the sample. Its constants and payloads are the defaults, and it
// gets the newest versions of the algorithms that it needs. Those must exist, and must not need each other in a circle.
func WithDefaults(m *release.Manifest, a *release.Algorithm) *boundary.Instance {
	made := map[*release.Algorithm]*boundary.Instance{}
	var of func(*release.Algorithm) *boundary.Instance
	of = func(a *release.Algorithm) *boundary.Instance {
		if made[a] == nil {
			i := boundary.Instance{Name: a.Name, Version: a.Version, Columns: a.Columns, Constants: a.Spec().Calibration, Conditions: map[string]string{}}
			for _, name := range a.Conditions {
				i.Conditions[name] = ""
			}
			for _, name := range a.Needs {
				i.Needs = append(i.Needs, of(m.Find(name, 0)))
			}
			made[a] = boundary.NewInstance(i)
		}
		return made[a]
	}
	return of(a)
}
