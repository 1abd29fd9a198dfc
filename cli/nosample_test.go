package cli

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAMoveWithNoSampleIsRefused(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return blocks[:1] })
	c.Reopen(0)
	if _, err := tryMove(t.Context(), c.Reader, archivetest.Number, run.Menus[0].Version, false, func(string) {}); !errors.Is(err, errNoSample) {
		t.Errorf("the trial gave %v", err)
	}
}
