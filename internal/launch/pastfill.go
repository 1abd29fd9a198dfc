package launch

import (
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// hasPolicyOfPastFill reports whether a local site's transfer policy is one that a fill has left. The fills of earlier
// versions did not say so in the site file. Such a fill is known by the scenario that it kept after writing that file.
func hasPolicyOfPastFill(s *sitefile.File) bool {
	written, err := os.Stat(s.Path)
	if s.Transfer.Rehearsal || s.Scenario.Transfer == nil || err != nil {
		return s.Transfer.Rehearsal
	}
	names, _ := fs.Glob(os.DirFS(s.Dir), "run-*.yaml") // the pattern is valid
	return slices.ContainsFunc(names, func(name string) bool {
		path := filepath.Join(s.Dir, name)
		if kept, err := os.Stat(path); err != nil || kept.ModTime().Before(written.ModTime()) {
			return false
		}
		sc, err := scenario.Load(path)
		return err == nil && reflect.DeepEqual(sc.Transfer.Policy(), s.Scenario.Transfer.Policy())
	})
}
