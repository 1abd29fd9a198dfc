package release

import (
	"fmt"
	"time"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/site/yamlfile"
)

// These are the two files that Kestrel adds to a release when it is sealed.
const (
	ManifestPath = ".manifest"
	SamplePath   = ".sample"
)

// ManifestFormat is the version of the manifest's format.
const ManifestFormat = 1

// Manifest says how a release is run, and which algorithms it has.
type Manifest struct {
	Format int `yaml:"format"`
	// Program is the path of the executable file.
	Program string `yaml:"program"`
	Limits  Limits `yaml:"limits"`
	// Devices lists the device files that the program may open, such as an accelerator's.
	Devices []string `yaml:"devices,omitempty"`
	// Environment has the program's environment variables, each as NAME=value.
	Environment []string    `yaml:"environment,omitempty"`
	Algorithms  []Algorithm `yaml:"algorithms"`
}

// Limits bounds what each of a release's processes may use. Times are processor time over all the process's threads,
// plus any time for which they all sleep.
type Limits struct {
	// Memory bounds the private memory of one process. Zero means no limit.
	Memory yamlfile.Bytes `yaml:"memory"`
	// SetUp bounds the start of the program, and the set-up of each algorithm.
	SetUp time.Duration `yaml:"set_up"`
	// Event is the time on one event after which an algorithm is taken to hang.
	Event time.Duration `yaml:"event"`
}

// DefaultLimits hold for built-in algorithms, and for a release that declares no others.
var DefaultLimits = Limits{SetUp: 10 * time.Minute, Event: 2 * time.Second}

// ParseManifest reads a release's file at ManifestPath.
func ParseManifest(text []byte) (*Manifest, error) {
	m := &Manifest{}
	err := yaml.Load(text, m, yaml.WithKnownFields())
	switch {
	case m.Format > ManifestFormat:
		return nil, fmt.Errorf("the release's manifest has format %d, and this version of Kestrel reads only format %d", m.Format, ManifestFormat)
	case err != nil:
		return nil, fmt.Errorf("read the release's manifest: %w", err)
	}
	return m, CheckAlgorithms(m.Algorithms)
}

// Encode is the reverse of ParseManifest.
func (m *Manifest) Encode() ([]byte, error) { return yaml.Dump(m, yaml.WithLineWidth(-1)) }

// Find returns one version of an algorithm, or its newest if version is 0. It returns nil if there is none.
func (m *Manifest) Find(name string, version int) (found *Algorithm) {
	for i := range m.Algorithms {
		a := &m.Algorithms[i]
		if a.Name == name && (a.Version == version || version == 0 && (found == nil || a.Version > found.Version)) {
			found = a
		}
	}
	return found
}
