package drive

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"strings"

	"valmont.example/kestrel-checker/record"
)

// hideResults makes the site report dead time for events that have results, and then gives it those results.
//
// Control is killed first, so that the ledger never hears of the results that follow. Then the power fails, and the
// stores of two racks come back with the disks that they had when control died. A result that only those two racks
// had is now hidden. Once the fill has drained and has been read, the stores get their missing files back.
func (s *session) hideResults(ctx context.Context, st step) error {
	c := s.cluster
	if err := errors.Join(c.cutPower(withRole(s.nodes, "control")), c.snapshot(st.then)); err != nil {
		return err
	}
	sleep(ctx, st.length)
	keep := func(n record.Node) error { return execute("cp", "-aT", c.folder(n), c.folder(n)+".hidden") }
	if err := errors.Join(c.cutPower(s.nodes), c.whileDown(st.then, keep), c.rollBack(st.then), c.whileDown(s.nodes, s.forget), c.startAll(s.nodes)); err != nil {
		return err
	}
	select {
	case <-s.drained:
	case <-ctx.Done():
	}

	r := s.newestRun()
	s.readAll(ctx, r, record.During)
	for _, p := range s.parts(scope{r, record.During, 0, math.MaxInt32}) {
		s.await(ctx, func() error {
			_, messages, err := s.kestrel(ctx, "export", "--format=raw", p.flag(), "--out", filepath.Join(s.Dir, earlyExport))
			if strings.Contains(messages, "kestrel: results of blocks") { // it has written the rest, and fails for the hidden ones
				return nil
			}
			return err
		})
	}

	putBack := func(n record.Node) error {
		return errors.Join(execute("cp", "-aT", filepath.Join(c.folder(n)+".hidden", "buffer"), filepath.Join(c.folder(n), "buffer")), c.sync(n))
	}
	err := errors.Join(c.whileDown(st.then, putBack), c.startAll(st.then))
	s.insist(ctx, "scrub") // an all-clear covers results that the ledger has yet to claim
	return err
}
