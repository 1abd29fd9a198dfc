package fill

import (
	"context"
	"errors"
	"fmt"
	"os"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// A scenario may wipe disks, write stores off, change the menu and free runs into a destination of its own, and people
// run scenarios that others have written. So a fill takes place only on a site on which fills began every run.
var errRealRun = errors.New("a fill could destroy its events; rehearse in a new folder, with --dir")

// refuseRealRuns asks control for the site's runs, and fails with errRealRun if one of them is no fill's.
func (f *fill) refuseRealRuns(ctx context.Context) error {
	runs, err := f.Control.Runs(ctx)
	if err != nil {
		return err
	}
	return checkAllRehearsed(f.Layout.Site, runs)
}

func checkAllRehearsed(s *site.Site, runs []model.RunInfo) error {
	for _, run := range runs {
		if run.Rehearsal {
			continue
		}
		// The fills of earlier versions are known only by the scenarios that they left.
		if _, err := os.Stat(KeptScenario(s, run.Fill)); err != nil || run.External {
			return fmt.Errorf("the site has run %d, which no fill began, and %w", run.Number, errRealRun)
		}
	}
	return nil
}
