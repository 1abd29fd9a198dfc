package transfer_test

import (
	"bytes"
	"encoding/json"
	"os"
	"regexp"
	"testing"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// refusedByEarlierPrograms reports whether the manifest has a key that those of site version 3 and before would drop.
func (r rig) refusedByEarlierPrograms() bool {
	var keys struct{ Checksum, Format, Version, Complete, Run, Menus, Blocks, Releases, Pending, Withdrawn, Replaced any }
	decoder := json.NewDecoder(bytes.NewReader(r.read(r.path("manifest.json"))))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&keys) != nil
}

func TestEarlierProgramsCannotWriteAManifestBackOnceTheUpgradeIsFinished(t *testing.T) {
	r, c := newRig(t).tables()
	c.Recipe = "any"
	for _, step := range []struct {
		version siteversion.Version
		refused bool
	}{{siteversion.Third, false}, {siteversion.Fourth, true}, {siteversion.Third, true}} { // a node that restarts is behind at first
		c.SiteVersion = func() siteversion.Version { return step.version }
		if r.run(c); r.refusedByEarlierPrograms() != step.refused {
			t.Fatalf("%+v does not hold", step)
		}
	}
}

func TestALaterFlagGuardsAManifestOfAnEarlierRelease(t *testing.T) {
	r := newRig(t)
	c := r.config(false)
	c.SiteVersion = func() siteversion.Version { return siteversion.Third }
	r.run(c)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Flags.Changes++
		return blocks
	})
	_, err := transfer.UpdateFlags(r.Context(), r.Reader, 1, "file://"+r.path(""), siteversion.Fourth)
	if m := r.manifest(); err != nil || !r.refusedByEarlierPrograms() || *m.FlagsEdition != m.Run.Flags.Edition() {
		t.Errorf("%v; the manifest is %+v", err, m)
	}
}

func TestFlagsOfALaterProgramAreNotDropped(t *testing.T) {
	r := newRig(t)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Flags.Changes++
		return blocks
	})
	r.run(r.config(false))
	text := bytes.Replace(r.read(r.path("manifest.json")), []byte(`"board_flags": {`), []byte(`"board_flags": {"comets": 1,`), 1)
	r.must(os.WriteFile(r.path("manifest.json"), regexp.MustCompile(`"checksum": "\w+",`).ReplaceAll(text, nil), 0o600))
	r.wantRefused("was written by a later version")
}
