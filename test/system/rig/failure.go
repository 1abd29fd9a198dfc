package rig

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site"
)

const (
	shownBytes       = 3000     // of the end of each node's output
	largestKeptBytes = 16 << 20 // which leaves out rings and programs
)

// showIfFailed logs the end of the output of a node, an `up` or a fill, if the test has failed.
func (s Scratch) showIfFailed(p *Program, line string) {
	command, _, _ := strings.Cut(line, " ")
	if s.Failed() && (command == "up" || command == "fill" || slices.Contains(site.AllRoles, site.Role(command))) {
		s.logEnd(line, p.String())
	}
}

func (s Scratch) logEnd(of, output string) {
	s.Logf("the end of %s:\n%s", of, output[max(0, len(output)-shownBytes):])
}

// keepIfFailed copies the folder of a failed test to a place that outlasts the test, and logs the ends of its nodes' logs.
func (s Scratch) keepIfFailed() {
	if !s.Failed() {
		return
	}
	kept, err := os.MkdirTemp("/var/tmp", "kestrel-failed-")
	if err != nil {
		s.Log(err)
		return
	}
	s.Logf("the test's folder is kept in %s", kept)
	_ = fs.WalkDir(os.DirFS(s.Dir), ".", func(name string, _ fs.DirEntry, _ error) error { // which returns no error
		if err := s.keepFile(name, filepath.Join(kept, name)); err != nil {
			s.Log(err)
		}
		return nil
	})
}

func (s Scratch) keepFile(name, to string) error {
	if info, err := os.Lstat(s.Path(name)); err != nil || !info.Mode().IsRegular() || info.Size() > largestKeptBytes {
		return err
	}
	data, err := os.ReadFile(s.Path(name))
	if err != nil {
		return err
	}
	if filepath.Base(name) == launch.LogName {
		s.logEnd(name, string(data))
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o600)
}
