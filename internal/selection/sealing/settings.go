package sealing

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// SettingsPath is the optional file in which an author says how a release is run.
const SettingsPath = "release.yaml"

type settings struct {
	Program     string         `yaml:"program"`
	Limits      release.Limits `yaml:"limits"`
	Devices     []string       `yaml:"devices"`
	Environment []string       `yaml:"environment"`
}

var (
	// devicePattern matches the device files of accelerators. A disk's or the memory's would show a node's credentials.
	devicePattern   = regexp.MustCompile(`^/dev/(nvidia[\w-]*|kfd|dri/renderD\d+|accel/accel\d+|xdma\w+)$`)
	variablePattern = regexp.MustCompile(`^[A-Za-z_]\w*=[^\x00]*$`)
)

// readSettings returns the manifest of a folder, with no algorithms yet.
func readSettings(folder string, contents release.Contents) (*release.Manifest, error) {
	s, file := settings{Limits: release.DefaultLimits}, filepath.Join(folder, SettingsPath)
	if err := s.read(file); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, yamlfile.ErrEmpty) {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	var programs []string
	for _, f := range contents {
		if f.Path == "release.yml" {
			return nil, fmt.Errorf("rename release.yml to %s, or its settings would be ignored", SettingsPath)
		} else if f.Executable && !release.IsLibrary(f.Path) && !strings.HasPrefix(f.Path, ".") {
			programs = append(programs, f.Path)
		}
	}
	switch {
	case s.Program != "":
	case len(programs) == 0:
		return nil, fmt.Errorf("%s has no executable file", folder)
	case len(programs) > 1:
		return nil, fmt.Errorf("%s has several executable files, such as %s and %s: name one with `program:` in %s", folder, programs[0], programs[1], SettingsPath)
	default:
		s.Program = programs[0]
	}
	return &release.Manifest{Format: release.ManifestFormat, Program: path.Clean(s.Program), Limits: s.Limits, Devices: s.Devices, Environment: s.Environment}, nil
}

func (s *settings) read(file string) error {
	text, err := yamlfile.ReadFile(file)
	if err != nil {
		return err
	}
	document, err := yamlfile.Document(text)
	if err != nil {
		return err
	}
	c := &yamlfile.Checker{Lines: yamlfile.Lines{}}
	if err := c.Lines.Decode(document.Content[0], "", s); err != nil {
		return err
	}
	c.Require(s.Program == "" || filepath.IsLocal(s.Program), "program", "must be a path inside the release's folder")
	c.Require(s.Limits.Memory == 0 || s.Limits.Memory >= 16<<20, "limits.memory", "must be at least 16MiB")
	yamlfile.Within(c, "limits.set_up", s.Limits.SetUp, time.Second, 24*time.Hour)
	yamlfile.Within(c, "limits.event", s.Limits.Event, 100*time.Millisecond, time.Hour)
	for _, device := range s.Devices {
		c.Require(devicePattern.MatchString(device), "devices", "has %q, and may have only accelerators: /dev/nvidia*, /dev/kfd, /dev/dri/renderD*, /dev/accel/accel* and /dev/xdma*", device)
	}
	for _, variable := range s.Environment {
		c.Require(variablePattern.MatchString(variable), "environment", "has %q, which is not of the form NAME=value", variable)
	}
	return c.Err
}
