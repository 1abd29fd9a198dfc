package menu

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/trigger"
)

// Finder finds a release by its name or its hash.
type Finder func(nameOrHash string) (release.Hash, *release.Manifest, error)

// BuiltIn stands in a menu's text for the running program's own algorithms.
const BuiltIn = "built-in"

// releaseKeys are the keys by which a menu names each stage's release.
var releaseKeys = [2]string{"release", "stage2_release"}

// descriptionsKey is the key under which a stored menu describes the algorithms that it takes from each release. So a
// stored menu can be read without its releases.
const descriptionsKey = "release_algorithms"

// catalog is the algorithms that one stage may use.
type catalog struct {
	owner     string         // what messages call the release
	specs     []trigger.Spec // by name, and then newest first
	described *release.Manifest
	consulted map[string]int // the version of each algorithm that the menu has looked up
	copied    map[string]int // the version of each that the text describes, if it is a copy of a stored menu
}

func newCatalog(owner string, described *release.Manifest) *catalog {
	c := &catalog{owner: owner, described: described, consulted: map[string]int{}}
	for _, a := range described.Algorithms {
		c.specs = append(c.specs, a.Spec())
	}
	slices.SortFunc(c.specs, func(a, b trigger.Spec) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Version, a.Version))
	})
	return c
}

// versions returns all the versions of an algorithm, newest first.
func (c *catalog) versions(name string) []trigger.Spec {
	from, _ := slices.BinarySearchFunc(c.specs, name, func(s trigger.Spec, name string) int { return cmp.Compare(s.Name, name) })
	to := from
	for to < len(c.specs) && c.specs[to].Name == name {
		to++
	}
	return c.specs[from:to]
}

// hideNamesakes leaves out the versions that this program has added to built-in algorithms.
func (c *catalog) hideNamesakes() {
	isBuiltIn := func(s trigger.Spec) bool { return builtin.Has(s.Name, s.Version) }
	c.specs = slices.DeleteFunc(slices.Clone(c.specs), func(s trigger.Spec) bool { return !isBuiltIn(s) && slices.ContainsFunc(c.versions(s.Name), isBuiltIn) })
}

// describe returns an algorithm's entry in its release's manifest. The entry is empty if there is no release.
func (c *catalog) describe(spec trigger.Spec) *release.Algorithm {
	if c.described == nil {
		return &release.Algorithm{}
	}
	return c.described.Find(spec.Name, spec.Version)
}

func (p *parser) readReleases(root *yaml.Node, fields map[string]*yaml.Node) {
	name := cmp.Or(p.defaultRelease, BuiltIn)
	for s, key := range releaseKeys {
		if fields[key] != nil {
			if name = p.text(fields[key], key); name == "" {
				p.failf(fields[key], "%s must name a release", key)
			}
		} else if s == 1 {
			p.menu.Release[1] = p.menu.Release[0]
			break
		}
		p.catalogs[s] = &catalog{owner: "this binary", specs: trigger.All(), consulted: map[string]int{}}
		if name == BuiltIn && fields[key] != nil && !p.stored {
			p.catalogs[s].hideNamesakes()
		}
		if name == BuiltIn || p.err != nil {
			continue
		} else if p.menu.Release[s] = release.Hash(name); p.outline {
			continue
		}
		hash, manifest, err := p.findRelease(name, fields[descriptionsKey])
		if err != nil {
			p.failf(cmp.Or(fields[key], root), "%s %s: %w", key, name, err)
			continue
		}
		p.menu.Release[s], p.catalogs[s] = hash, newCatalog("release "+name, manifest)
		p.catalogs[s].copied = p.describedVersions(hash, fields[descriptionsKey])
	}
	if !p.menu.split() {
		p.catalogs[1] = p.catalogs[0]
	}
}

// describedVersions gives the version of each algorithm that a text describes under a release.
func (p *parser) describedVersions(hash release.Hash, descriptions *yaml.Node) map[string]int {
	versions := map[string]int{}
	for _, e := range p.entries(descriptions, descriptionsKey) {
		var described []release.Algorithm
		if e.key.Value == string(hash) && !p.stored && e.value.Decode(&described) == nil {
			for _, a := range described {
				versions[a.Name] = a.Version
			}
		}
	}
	return versions
}

func (p *parser) findRelease(name string, descriptions *yaml.Node) (release.Hash, *release.Manifest, error) {
	if p.finder != nil {
		return p.finder(name)
	}
	for _, e := range p.entries(descriptions, descriptionsKey) {
		if e.key.Value == name {
			described := &release.Manifest{}
			err := e.value.Decode(&described.Algorithms)
			if err == nil && len(described.Algorithms) > 0 {
				err = release.CheckAlgorithms(described.Algorithms)
			}
			return release.Hash(name), described, err
		}
	}
	return "", nil, errors.New("only the site that stores the release can read this menu")
}

// pinReleases writes each release's hash in place of its name, and describes the algorithms that the menu has looked up.
func (m *Menu) pinReleases(root *yaml.Node) error {
	descriptions := &yaml.Node{Kind: yaml.MappingNode}
	for s, c := range m.catalogs {
		if m.Release[s] == "" || s == 1 && !m.split() {
			continue
		}
		list := &yaml.Node{Kind: yaml.SequenceNode}
		for _, name := range slices.Sorted(maps.Keys(c.consulted)) {
			a, described := *c.described.Find(name, c.consulted[name]), &yaml.Node{}
			a.Doc, a.Sample = "", release.Sample{Evidence: a.Sample.Evidence, Problem: a.Sample.Problem}
			if err := described.Encode(a); err != nil {
				return err
			}
			described.Style, list.Content = yaml.FlowStyle, append(list.Content, described)
		}
		descriptions.Content = append(descriptions.Content, quoted(string(m.Release[s])), list)
	}
	writeReleases(root, m.Release, descriptions.Content)
	return nil
}

func writeReleases(root *yaml.Node, releases [2]release.Hash, descriptions []*yaml.Node) {
	for _, key := range append(releaseKeys[:], descriptionsKey) {
		remove(root, key)
	}
	if releases == [2]release.Hash{} {
		return
	}
	for s, hash := range slices.Compact(releases[:]) {
		*addSection(root, releaseKeys[s]) = *quoted(cmp.Or(string(hash), BuiltIn))
	}
	addSection(root, descriptionsKey).Content = descriptions
}

// withStageOneOf is the menu with its own release in stage two, and another menu's release in stage one. Stage one's
// algorithms keep the versions that they have in the other menu.
func (m *Menu) withStageOneOf(other *Menu) (*Menu, error) {
	document, err := loadDocument(other.Text, true)
	if err != nil {
		return nil, err
	}
	releases := [2]release.Hash{other.Release[0], m.Release[1]}
	joined, err := m.edited(func(root *yaml.Node) {
		var descriptions []*yaml.Node
		for s, from := range [2]*yaml.Node{document.Content[0], root} {
			if releases[s] == "" {
				continue
			}
			list := valueOf(valueOf(from, descriptionsKey), string(releases[s]))
			if s == 1 && releases[0] == releases[1] {
				addMissingAlgorithms(descriptions[1], list)
			} else {
				descriptions = append(descriptions, quoted(string(releases[s])), list)
			}
		}
		writeReleases(root, releases, descriptions)
		pins := map[string]string{}
		for name, used := range other.used[0] {
			if pins[name] = strconv.Itoa(used.version); len(m.Algorithms) > 0 {
				remove(resolve(valueOf(root, "algorithms")), name)
			}
		}
		complete(root, "algorithms", pins)
		if remove(root, "fingerprints"); other.Fingerprints != nil {
			*addSection(root, "fingerprints") = *valueOf(document.Content[0], "fingerprints")
		}
	})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(m.used[1])) {
		if got, want := joined.used[1][name].version, m.used[1][name].version; got != want {
			return nil, fmt.Errorf("stage one keeps version %d of algorithm %s, so stage two cannot take version %d from the same program", got, name, want)
		}
	}
	return joined, nil
}

func addMissingAlgorithms(to, from *yaml.Node) {
	for _, a := range from.Content {
		if !slices.ContainsFunc(to.Content, func(b *yaml.Node) bool { return valueOf(a, "name").Value == valueOf(b, "name").Value }) {
			to.Content = append(to.Content, a)
		}
	}
}

// split reports whether the two stages have different releases.
func (m *Menu) split() bool { return m.Release[0] != m.Release[1] }

// Releases lists the releases that the menu names.
func (m *Menu) Releases() []release.Hash {
	return slices.DeleteFunc(slices.Compact(slices.Clone(m.Release[:])), func(h release.Hash) bool { return h == "" })
}

// NeedsRelease reports whether the menu takes algorithms that are not built in from the running program. Nothing but its
// fingerprints then ties the menu to their code. Only a menu that an earlier version of Kestrel stored may be so.
func (m *Menu) NeedsRelease() bool {
	for s, used := range m.used {
		for name, a := range used {
			if m.Release[s] == "" && !builtin.Has(name, a.version) {
				return true
			}
		}
	}
	return false
}

// WithRelease is the menu with the newest algorithms of another release in both stages.
func (m *Menu) WithRelease(name string, find Finder) (*Menu, error) {
	document, err := loadDocument(m.Text, true)
	if err != nil {
		return nil, err
	}
	remove(document.Content[0], "algorithms")
	writeReleases(document.Content[0], [2]release.Hash{release.Hash(name), release.Hash(name)}, nil)
	changed, err := (&parser{finder: find}).read(document.Content[0], nil)
	if err != nil {
		return nil, fmt.Errorf("menu %s does not fit release %s: %w", m.Version, name, err)
	}
	return checkedHistograms(pinned(changed, document))
}
