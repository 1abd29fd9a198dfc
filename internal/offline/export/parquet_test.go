package export

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestParquetKeepsRowsTogetherAcrossRowGroups(t *testing.T) {
	values := func(dst []float64, r *row) []float64 {
		for i := range r.id % 3 {
			dst = append(dst, float64(r.id+i))
		}
		return dst
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "rows.parquet"))
	if err != nil {
		t.Fatal(err)
	}
	columns := []column{scalar("id", func(r *row) uint64 { return r.id }), listOf(values)}
	w := parquetWriter(file, columns)
	var rows []*row
	for id := range uint64(2*rowGroupRows + 10) {
		rows = append(rows, &row{id: id})
	}
	for block := range slices.Chunk(rows, 3000) {
		err = errors.Join(err, writeRows(w, columns, block))
	}
	if err := errors.Join(err, w.close(nil), file.Close()); err != nil {
		t.Fatal(err)
	}
	read, err := parquet.ReadFile[struct {
		ID     uint64    `parquet:"id"`
		Values []float64 `parquet:"values,list"`
	}](file.Name())
	if err != nil || len(read) != len(rows) {
		t.Fatalf("read %d rows of %d: %v", len(read), len(rows), err)
	}
	for i, got := range read {
		if got.ID != rows[i].id || !slices.Equal(got.Values, values(nil, rows[i])) {
			t.Fatalf("row %d is %+v", i, got)
		}
	}
}
