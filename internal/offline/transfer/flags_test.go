package transfer_test

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// freeAndFlag frees the run, flags a board in it, and returns the run and the URL of its folder.
func (r rig) freeAndFlag() (flagged model.RunInfo, url string) {
	result, err := r.transfer(true)
	r.must(err)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.FreedBlocks = uint64(result.Freed)
		run.Flags = run.Flags.With(model.BoardFlag{Boards: parcel.SetOf(1), Blocks: ids.Of(ids.One(2)), Cause: model.OperatorsWord})
		flagged = *run
		return blocks
	})
	return flagged, result.URL
}

func TestUpdatingFlagsChangesNothingElseInAManifest(t *testing.T) {
	r := newRig(t)
	run, url := r.freeAndFlag()
	want := r.manifest()
	want.Run.Flags, want.FlagsEdition = run.Flags, new(run.Flags.Edition())
	for _, wantChange := range []bool{true, false} {
		if changed, err := transfer.UpdateFlags(r.Context(), r.Reader, 1, url, siteversion.Fourth); err != nil || changed != wantChange {
			t.Fatalf("changed: %v, %v", changed, err)
		}
	}
	got, err := manifest.Read(r.Context(), destination.Folder(r.path("")))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the manifest is %+v, %v; want %+v", got, err, want)
	}
}

func TestOnlyFoldersThatNoMoverTendsNeedTheirFlagsUpdated(t *testing.T) {
	r := newRig(t)
	run, url := r.freeAndFlag()
	for _, c := range []struct {
		to      string
		covered *uint64
		want    []string
	}{
		{"file://" + r.to, new(uint64), nil},
		{"file://" + r.to, nil, []string{url}},
		{"file:///elsewhere", new(uint64), []string{url}},
	} {
		run.CopiedBlocks = c.covered
		got, err := transfer.UntendedFolders(r.Context(), r.Reader, run, &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.to}}})
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestFlagsAreWrittenOnlyToASoundManifestOfThatRun(t *testing.T) {
	r := newRig(t)
	_, url := r.freeAndFlag()
	path := r.path("manifest.json")
	sound := r.read(path)
	refused := func(name string, text []byte) error {
		r.must(os.WriteFile(path, text, 0o600))
		_, err := transfer.UpdateFlags(r.Context(), r.Reader, 1, url, siteversion.Fourth)
		if err == nil || !bytes.Equal(r.read(path), text) {
			t.Errorf("%s: got %v, or the manifest has changed", name, err)
		}
		return err
	}
	other := r.manifest()
	other.Run.Start = other.Run.Start.Add(time.Hour)
	text, err := other.Encode()
	r.must(err)
	_ = refused("another site's", text)
	_ = refused("altered", bytes.Replace(sound, []byte(`"complete": true`), []byte(`"complete": false`), 1))

	writer, err := destination.Folder(r.path("")).Lock(r.Context())
	r.must(err)
	if err := refused("locked", sound); !errors.Is(err, destination.ErrBusy) {
		t.Errorf("beside another writer: %v", err)
	}
	writer.Unlock()

	r.must(os.RemoveAll(r.path("")))
	_, err = transfer.UpdateFlags(r.Context(), r.Reader, 1, url, siteversion.Fourth)
	if _, made := os.Stat(r.path("")); err == nil || made == nil {
		t.Errorf("with no mount: got %v, and the folder was made: %v", err, made == nil)
	}
}
