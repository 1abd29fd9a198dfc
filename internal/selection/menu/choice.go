package menu

// This file chooses the code for a new menu that names no release. Commands and control share the rule.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site/parts"
)

// ErrAmbiguous ends the error of a menu that names no release, and could mean more than one.
var ErrAmbiguous = errors.New("the menu must say which code it means")

// Chooser reads new menus. A menu that names no release gets the first of these that suits it:
//
//  1. the built-in algorithms, if they are enough;
//  2. the program, if the menu uses algorithms that the program has added;
//  3. the release that the site runs.
//
// The menu is refused if the site has an algorithm of its own under a built-in one's name, or runs several releases.
// Any field may be empty.
type Chooser struct {
	Find Finder
	// Given is the caller's own choice: a release or BuiltIn. It takes the place of Program and Site.
	Given string
	// Program makes a release of the running program, and returns its name.
	Program func() (string, error)
	// Site is called only if the choice depends on the site.
	Site func() (SiteCode, error)
	// Parts is called only if the menu names a part of the detector.
	Parts func() (parts.Names, error)
}

// SiteCode is the code that a site has.
type SiteCode struct {
	// Running has the menus that a new one would follow: the one in force, and any to which its events have been moved.
	Running []*Menu
	// Stored has other releases whose algorithms a user might take the built-in ones for.
	Stored []release.Hash
	// Names has what users call each release.
	Names map[release.Hash]string
}

// NameOf returns what a menu would call a release, or the built-in algorithms if the hash is empty.
func (s SiteCode) NameOf(hash release.Hash) string {
	return cmp.Or(s.Names[hash], string(hash), BuiltIn)
}

// running lists the code of the running menus in their first so many stages. A menu that has no release adds nothing.
func (s SiteCode) running(stages int) (hashes []release.Hash) {
	for _, m := range s.Running {
		for _, hash := range m.Release[:stages] {
			if len(m.Releases()) > 0 && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
	}
	return hashes
}

// Parse reads a new menu, and checks it against the algorithms of its releases, or else against those in this binary.
// Errors begin with name, which is usually the file's, and give the line.
func (c Chooser) Parse(name string, text []byte) (*Menu, error) {
	m, err := c.choose(func(p *parser) (*Menu, error) {
		m, document, err := p.parse(text)
		if err != nil {
			return nil, err
		}
		return pinned(m, document)
	})
	if m, err = checkedHistograms(m, err); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return m, nil
}

// choose reads a menu with this binary's algorithms, and then again if the menu is to have a release.
func (c Chooser) choose(read func(*parser) (*Menu, error)) (*Menu, error) {
	if c.Parts != nil {
		c.Parts = sync.OnceValues(c.Parts)
	}
	own := &parser{finder: c.Find, parts: c.Parts}
	m, err := read(own)
	if own.openStages == 0 || c.Given == BuiltIn || err == nil && len(m.Algorithms) == 0 {
		return m, err
	}
	name, choiceErr := c.releaseFor(own, m)
	if choiceErr != nil {
		return nil, choiceErr
	} else if name == BuiltIn && err != nil && own.metUnknown && c.Program != nil {
		return nil, fmt.Errorf("%w. (For algorithms of your own, name a stored release, or give the command with the program that registers them)", err)
	} else if name == BuiltIn {
		return m, err
	}
	chosen := &parser{finder: c.Find, parts: c.Parts, defaultRelease: name}
	m, chosenErr := read(chosen)
	if err != nil && chosenErr != nil && chosen.metUnknown && !own.metUnknown {
		return nil, err // the text was evidently written for this binary's algorithms
	}
	return m, chosenErr
}

// releaseFor returns a release's name, or BuiltIn. own has read the text with this binary's algorithms, and m is its
// result, which is nil if the text does not fit them.
func (c Chooser) releaseFor(own *parser, m *Menu) (_ string, err error) {
	builtInFits := m != nil && !m.NeedsRelease()
	switch {
	case c.Given != "" && builtInFits:
		if namesake, err := c.namesakeIn(c.Given, own); namesake == "" {
			return BuiltIn, err
		}
		return c.Given, nil
	case c.Given != "":
		return c.Given, nil
	case c.Program != nil && m != nil && !builtInFits:
		return c.Program()
	case c.Site == nil:
		return BuiltIn, nil
	}
	site, err := c.Site()
	if err != nil {
		return "", err
	}
	running := site.running(own.openStages)
	if builtInFits {
		return BuiltIn, c.refuseNamesakes(site, slices.Concat(running, site.Stored), own)
	}
	var names []string
	for _, hash := range running {
		names = append(names, site.NameOf(hash))
	}
	if len(names) > 1 {
		return "", fmt.Errorf("the site is judging with %s, so %w: give it `release: NAME`, and `stage2_release: NAME` if stage two is to have another",
			strings.Join(names, " and "), ErrAmbiguous)
	}
	return cmp.Or(append(names, BuiltIn)...), nil
}

func (c Chooser) refuseNamesakes(site SiteCode, rivals []release.Hash, own *parser) error {
	for _, hash := range rivals {
		if hash == "" {
			continue
		}
		if namesake, err := c.namesakeIn(string(hash), own); err != nil {
			return err
		} else if namesake != "" {
			return fmt.Errorf("algorithm %s is built in, and release %s has another of that name, so %w: give it `release: %[2]s` or `release: %[4]s`",
				namesake, site.NameOf(hash), ErrAmbiguous, BuiltIn)
		}
	}
	return nil
}

// namesakeIn returns a built-in algorithm that the menu uses, and whose name would mean other code in a release. It
// returns "" if there is none.
func (c Chooser) namesakeIn(nameOrHash string, own *parser) (string, error) {
	_, manifest, err := c.Find(nameOrHash)
	if err != nil {
		return "", fmt.Errorf("release %s: %w", nameOrHash, err)
	}
	for _, used := range own.menu.used[:own.openStages] {
		for _, name := range slices.Sorted(maps.Keys(used)) {
			if a := cmp.Or(manifest.Find(name, own.pins[name]), manifest.Find(name, 0)); a != nil && !a.BuiltIn {
				return name, nil
			}
		}
	}
	return "", nil
}
