package mover

import (
	"errors"
	"os"
	"testing"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// turnWith returns a turn that has some folders as destinations, and does nothing by itself.
func turnWith(t *testing.T, orders nodeapi.MoverOrders, folders ...string) *turn {
	work := &turn{ctx: t.Context(), orders: orders, places: map[string]*place{}}
	for _, folder := range folders {
		work.policy.To, work.places["file://"+folder] = append(work.policy.To, site.Destination{URL: "file://" + folder}), newPlace()
	}
	return work
}

func TestADestinationIsKnownByItsMarkAndNotByItsPath(t *testing.T) {
	want := func(what string, got, want error) {
		if t.Helper(); !errors.Is(got, want) {
			t.Fatalf("%s gives %v", what, got)
		}
	}
	dir, none := t.TempDir(), nodeapi.MoverOrders{}
	tape := dir + "/tape"
	want("no mount, where an earlier version has put runs,", turnWith(t, nodeapi.MoverOrders{Unmarked: []string{"file://" + tape}}, tape).reviewAll(), destination.ErrStrange)
	first := turnWith(t, none, tape)
	want("a new destination", first.reviewAll(), nil)
	var report nodeapi.MoverReport
	first.describe(&report)
	known := nodeapi.MoverOrders{Marks: report.Marks}

	want("setting up", errors.Join(os.Symlink(tape, dir+"/link"), os.CopyFS(dir+"/copy", os.DirFS(tape))), nil)
	want("a second path", turnWith(t, known, tape, dir+"/link").reviewAll(), errTwice)
	want("a copy", turnWith(t, known, tape, dir+"/copy").reviewAll(), nil)

	next := turnWith(t, known, tape)
	want("unmounting", errors.Join(os.Rename(tape, dir+"/disk"), os.Mkdir(tape, 0o700)), nil)
	want("copying to a bare mount point", (&job{turn: next, to: next.policy.To[0]}).attempt(t.Context()), destination.ErrStrange)
	want("freeing into it", (&reclaimer{turn: next}).free(1, nil), destination.ErrStrange)
	want("mounting", errors.Join(os.Remove(tape), os.Rename(dir+"/disk", tape)), nil)
	want("the mount's return", next.reviewAll(), nil)
}
