// Package sealing turns an author's folder, or the running program, into a complete release.
//
// It runs the code just as the farm will, confined to a copy of its files. It asks the program for its algorithms, and
// records what each gives on the sample. Both go into the manifest, which the release's hash covers.
package sealing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sample"
	"valmont.example/kestrel/recording"
)

// Options describes the site for which a release is sealed.
type Options struct {
	// Boards is the size of the site's detector. A Go algorithm's StartBoards is called with it.
	Boards int
	// MayRunUnconfined lets the code run on a machine whose kernel cannot confine it.
	MayRunUnconfined bool
}

// Folder seals a folder. Its sample is the events of all the .raw files in it. It refuses the folder unless the newest
// version of every algorithm gives rows on that sample or on its own examples.
func Folder(ctx context.Context, folder string, o Options) (*release.Sealed, error) {
	s, err := release.Seal(ctx, folder)
	if err != nil {
		return nil, err
	}
	manifest, err := readSettings(folder, s.Contents)
	if err != nil {
		return nil, err
	}
	return s, complete(ctx, s, manifest, o, true)
}

// Program seals the running executable. An algorithm that fails its checks does not stop that, since no menu may need it.
// The manifest says what is wrong with such an algorithm, and a menu that uses it is refused.
func Program(ctx context.Context, o Options) (*release.Sealed, error) {
	const name = "program"
	s, err := release.SealProgram(ctx, fmt.Sprintf("/proc/%d/exe", os.Getpid()), name)
	if err != nil {
		return nil, err
	}
	o.MayRunUnconfined = true // the user already runs this code with no confinement
	return s, complete(ctx, s, &release.Manifest{Format: release.ManifestFormat, Program: name, Limits: release.DefaultLimits}, o, false)
}

// oneCopy is a source of the release that is being sealed.
type oneCopy struct{ *release.Copy }

func (c oneCopy) Fetch(context.Context, release.Hash) (*release.Copy, error) { return c.Copy, nil }

// complete adds the manifest and the sample. If strict is set, it fails at the first algorithm that cannot be checked.
func complete(ctx context.Context, s *release.Sealed, manifest *release.Manifest, o Options, strict bool) (err error) {
	scratch, err := os.MkdirTemp("", "kestrel-sealing-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	folder := filepath.Join(scratch, "release")
	if err := s.Unpack(ctx, folder, s.Open); err != nil {
		return err
	}
	copied, err := release.NewCopy(folder, s.Contents, manifest)
	if err != nil {
		return err
	}
	copied.MayRunUnconfined = o.MayRunUnconfined
	c := &checking{host: engine.NewHost(oneCopy{copied}), hash: s.Hash(), manifest: manifest, strict: strict}
	if err := c.describe(ctx, o.Boards); err != nil {
		return err
	}
	if err := checkDefaultPayloads(manifest, s.Contents); err != nil {
		return err
	}
	var recorded []event.Event
	if slices.ContainsFunc(s.Contents, func(f release.File) bool { return path.Ext(f.Path) == ".raw" }) {
		if recorded, err = recording.Events(os.DirFS(folder)); err != nil {
			return err
		}
	}
	c.chooseEvents(recorded)
	sampleFile := sample.Encode(c.events)
	if len(sampleFile) > sample.MaxBytes {
		return errLargeSample
	}
	if err := c.checkAll(ctx); err != nil {
		return err
	}
	text, err := manifest.Encode()
	if err == nil {
		_, err = release.ParseManifest(text)
	}
	if err != nil {
		return err
	}
	return s.Complete(text, sampleFile)
}

// checkDefaultPayloads fails if a condition has no payload with which the sample could be run.
func checkDefaultPayloads(manifest *release.Manifest, contents release.Contents) error {
	for _, a := range manifest.Algorithms {
		for _, name := range a.Conditions {
			if _, found := contents.Find(release.DefaultPayloadPath(name)); !found && !a.HasDefaults {
				return fmt.Errorf("algorithm %s reads the condition %s, so the folder needs its default payload in the file %s", a.Name, name, release.DefaultPayloadPath(name))
			}
		}
	}
	return nil
}

var errLargeSample = fmt.Errorf("a release's sample may have at most %d MiB of events, since every farm node runs all of them", sample.MaxBytes>>20)

// describe fills in the manifest's algorithms, and takes their examples as the first events of the sample.
func (c *checking) describe(ctx context.Context, boards int) error {
	e := c.host.Get(c.hash, boards, nil)
	defer e.Close()
	list, examples, err := e.Describe(ctx)
	if err != nil {
		return err
	}
	if err := yaml.Load(list, &c.manifest.Algorithms, yaml.WithKnownFields()); err != nil {
		return fmt.Errorf("the program's list of algorithms: %w", err)
	}
	if len(examples) > sample.MaxBytes {
		return errLargeSample
	} else if len(examples) > 0 {
		if c.events, err = sample.Decode(examples); err != nil {
			return err
		}
	}
	for _, a := range c.manifest.Algorithms {
		if slices.ContainsFunc(a.Sample.Events, func(place int) bool { return place >= len(c.events) }) {
			return fmt.Errorf("algorithm %s names an example that the program did not supply", a.Name)
		}
	}
	return release.CheckAlgorithms(c.manifest.Algorithms)
}
