package transfer_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// marked makes a configuration that of one of the site's destinations.
func (r rig) marked(c transfer.Config) transfer.Config {
	mark, err := destination.Mark(r.Context(), c.To, destination.Turn{})
	r.must(err)
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To, Mark: mark}}}
	return c
}

// unmount leaves a bare mount point.
func (r rig) unmount() (mount func()) {
	disk := r.to + "-disk"
	r.must(errors.Join(os.Rename(r.to, disk), os.Mkdir(r.to, 0o700)))
	return func() { r.must(errors.Join(os.Remove(r.to), os.Rename(disk, r.to))) }
}

func TestOnlyEvidenceClearsASuspicion(t *testing.T) {
	remove := func(r rig, name string) { r.must(os.Remove(r.path(name))) }
	for name, c := range map[string]struct {
		since func(rig, transfer.Config) // what has happened since the first manifest was read
		want  error                      // nil for a loss
	}{
		"the file is back":          {func(rig, transfer.Config) {}, verify.ErrCleared},
		"the mount is away":         {func(r rig, _ transfer.Config) { r.unmount() }, destination.ErrStrange},
		"the file has gone":         {func(r rig, _ transfer.Config) { remove(r, r.manifest().Blocks[1].File) }, nil},
		"one bit has changed":       {func(r rig, _ transfer.Config) { r.spoil(1) }, nil},
		"the run's folder has gone": {func(r rig, _ transfer.Config) { r.must(os.RemoveAll(r.path(""))) }, nil},
		"a successor has made it again": {func(r rig, c transfer.Config) {
			c.Maker, c.Recipe, c.Supervisor = r.maker("run", "event"), "wider", supervisor{run: r.manifest().Run}
			r.run(c)
		}, verify.ErrCleared},
	} {
		t.Run(name, func(t *testing.T) {
			r, config := newRig(t).tables()
			config = r.marked(config)
			r.run(config)
			config.Life = t.Context()
			folder, err := verify.Open(t.Context(), config.Config)
			r.must(err)
			suspected := folder.FilesLost(r.manifest().SettledFiles(), ids.Of(ids.One(1)))
			c.since(r, config)
			turn, end := context.WithCancel(t.Context())
			end()
			if loss, err := verify.Confirm(turn, suspected, nil); !errors.Is(err, c.want) || (loss != nil) != (c.want == nil) {
				t.Errorf("the loss is %v, and the error %v", loss, err)
			}
		})
	}
}

// The fault comes between the last block's copy and the look for the files that precedes a manifest.
func TestAMoverReportsAMissingFileButNoMissingMount(t *testing.T) {
	for name, lost := range map[string]bool{"file": true, "mount": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			run, err := r.Reader.Run(r.Context(), 1)
			r.must(err)
			c, losses := r.marked(r.config(false)), 0
			var first string
			c.Workers, c.Supervisor = 1, supervisor{run: run, lost: func() { losses++ }}
			c.Progress = func(p transfer.Progress) {
				switch {
				case p.Block == 0:
					first = p.File
				case p.Block != 3:
				case lost:
					r.must(os.Remove(r.path(first)))
				default:
					r.unmount()
				}
			}
			if _, err := transfer.Run(r.Context(), c); err == nil || (losses > 0) != lost {
				t.Errorf("it ends with %v, and reports %d losses", err, losses)
			}
		})
	}
}

func TestAMoverWritesNothingToABareMountPoint(t *testing.T) {
	r := newRig(t)
	c := r.marked(r.config(false))
	r.run(c)
	c.Supervisor = supervisor{run: r.manifest().Run}
	r.unmount()
	_, err := transfer.Run(r.Context(), c)
	if names, _ := os.ReadDir(r.to); !errors.Is(err, destination.ErrStrange) || len(names) > 0 {
		t.Errorf("it ends with %v, and leaves %v", err, names)
	}
}

func TestAFileThatWasOnceMisreadIsNotClearedByReadingWell(t *testing.T) {
	r := newRig(t)
	c := r.config(false)
	r.run(c)
	folder, err := verify.Open(r.Context(), c.Config)
	r.must(err)
	files := r.manifest().SettledFiles()
	r.spoil(1)
	suspected := folder.FilesLost(files, ids.Of(ids.One(1))).After(folder.ReadBack(r.Context(), files[1]))
	r.spoil(1) // which flips the bit back
	for _, suspected := range []*verify.LossError{suspected, folder.ManifestLost(nil).After(manifest.ErrAltered)} {
		if loss, err := verify.Confirm(r.Context(), suspected, nil); loss == nil {
			t.Errorf("%v: %v", suspected, err)
		}
	}
}

// A dying disk gives wrong bytes, and then drops out.
func TestWrongBytesAreNotForgottenWhenTheMountGoesAway(t *testing.T) {
	r := newRig(t)
	c := r.marked(r.config(false))
	r.run(c)
	folder, err := verify.Open(r.Context(), c.Config)
	r.must(err)
	suspected := folder.OnlyCopyLost(r.manifest().SettledFiles(), ids.Of(ids.One(1))).After(errors.New("another checksum"))
	r.unmount()
	if loss, err := verify.Confirm(r.Context(), suspected, nil); loss == nil {
		t.Errorf("no loss is confirmed: %v", err)
	}
}

func TestWrongBytesInAnOnlyCopyNeedNoSecondLook(t *testing.T) {
	r := newRig(t)
	c := r.marked(r.config(false))
	r.run(c)
	folder, err := verify.Open(r.Context(), c.Config)
	r.must(err)
	suspected := folder.OnlyCopyLost(r.manifest().SettledFiles(), ids.Of(ids.One(1))).After(errors.New("another checksum"))
	if loss, err := verify.Confirm(r.Context(), suspected, hungLock{t: t}); loss == nil {
		t.Errorf("no loss is confirmed: %v", err)
	}
}

type hungLock struct {
	destination.Writer
	t *testing.T
}

func (l hungLock) Held(context.Context) error {
	l.t.Error("the loss waits for a look at the destination, which may hang")
	return nil
}
