package export

import (
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAFilesRecordNamesItsBlocksBadBoards(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	flag := model.BoardFlag{Boards: parcel.SetOf(1), Blocks: ids.Of(ids.One(1)), Cause: model.OperatorsWord}
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Flags = run.Flags.With(flag)
		return blocks
	})
	for _, format := range []Format{Parquet, ROOT, Raw} {
		config := Config{Reader: c.Reader, Run: 1, Blocks: ids.Range{End: 2}, Format: format, Dir: t.TempDir(), Workers: 1, Progress: func(File) {}}
		if _, err := Run(t.Context(), config); err != nil {
			t.Fatal(err)
		}
		var records []archive.Summary
		paths, _ := filepath.Glob(filepath.Join(config.Dir, "run*-block*")) // the pattern is valid
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			records = append(records, newExporter(config).readSummaries(file, new(exported))...)
			_ = file.Close() // only read
		}
		if len(records) != 2 || !records[0].BadBoards.Empty() || records[1].BadBoards != flag.Boards {
			t.Errorf("as %s, the records are %+v", format, records)
		}
	}
}
