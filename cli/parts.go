package cli

// This file finds the names of the detector's parts, for the menus and scenarios that a command reads.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/harness/fill"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/scenario"
)

// knownParts returns the parts that a menu may name if it is not to be stored: the sample's, or else the site file's.
func (o *options) knownParts() (parts.Names, error) {
	if o.sampleParts != nil {
		return o.sampleParts()
	}
	return o.siteParts()
}

func (o *options) siteParts() (parts.Names, error) {
	s, err := o.loadSite()
	if err != nil {
		return nil, err
	}
	return s.Parts.WithReadouts(model.DetectorOf(s.Site).Cabling), nil
}

// loadScenario reads a scenario, which may name the parts of the site that the command is given.
func (o *options) loadScenario(path string) (scenario.Scenario, error) {
	if o.siteFile == "" {
		return scenario.Load(path)
	}
	s, err := o.loadSite()
	if err != nil {
		return scenario.Scenario{}, err
	}
	return scenario.LoadFor(path, s.Parts)
}

// parts returns the parts of the detector that gave the sample.
func (s trialSample) parts(cmd *cobra.Command, o *options) (names parts.Names, err error) {
	switch {
	case len(s.files) > 0:
		names, err = partsOfRawFiles(s.files)
	case s.scenario != "":
		var sc scenario.Scenario
		sc, err = o.loadScenario(s.scenario)
		names = sc.Detector.Parts.Names()
	case s.recorded:
		err = o.withReader(cmd, func(r *archive.Reader) (err error) {
			names, err = r.Parts(cmd.Context(), s.run)
			return err
		})
		return names, err
	default:
		return o.siteParts()
	}
	if err != nil || !namesSite(cmd) {
		return names, err
	}
	ofSite, err := o.siteParts()
	return names.Over(ofSite), err
}

// partsOfFill returns the parts that a fill's nodes will know, and those of any export that it plays.
func partsOfFill(config fill.Config) (names parts.Names, err error) {
	if config.Scenario.Plays() {
		names, err = partsOfRawFiles([]string{config.Scenario.Play.Folder})
	}
	if names = config.Scenario.Detector.Parts.Names().Over(names); config.Site != nil {
		names = config.Site.Parts.Over(names)
	}
	return names, err
}

// partsOfRawFiles returns the parts that raw files name. It fails if two files give a part different boards.
func partsOfRawFiles(filesOrFolders []string) (parts.Names, error) {
	paths, err := rawFiles(filesOrFolders)
	if err != nil {
		return nil, err
	}
	all := parts.Names{}
	for _, path := range paths {
		names, err := partsOfRawFile(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for name, boards := range names {
			if other, seen := all[name]; seen && other != boards {
				return nil, fmt.Errorf("the part %s is boards %s in %s, but %s in an earlier file", name, boards, filepath.Base(path), other)
			}
		}
		maps.Copy(all, names)
	}
	return all, nil
}

func partsOfRawFile(path string) (parts.Names, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	r, err := raw.NewReader(file)
	if err != nil {
		return nil, err
	}
	return r.Header.Parts, nil
}
