package export_test

import (
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
)

func TestASecondSettingsFileHasNoNameThatAStreamCouldGive(t *testing.T) {
	run := archivetest.Example(t)
	run.Split()
	cfg := config(t, run.Serve(t), export.Raw)
	cfg.Stream = "muons"
	_, err := export.Run(t.Context(), cfg)
	must(t, err)
	own, _ := filepath.Glob(filepath.Join(cfg.Dir, "*block000000-muons*.raw"))
	others, _ := filepath.Glob(filepath.Join(cfg.Dir, "*-muons[-_.a-zA-Z0-9]*.raw"))
	if len(own) != 2 || len(others) > 0 {
		t.Errorf("block 0 has the files %v, and %v could be another stream's", own, others)
	}
}

func TestTheBlocksRecordsCountTowardsAFilesSize(t *testing.T) {
	cfg := config(t, archivetest.Example(t).Serve(t), export.Parquet)
	cfg.Stream, cfg.Columns, cfg.FileBytes = "unbiased", []string{"event"}, 300 // less than any record
	if result, err := export.Run(t.Context(), cfg); err != nil || result.Written != 4 {
		t.Errorf("%+v, %v", result, err)
	}
}
