package export

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALargePayloadIsNotRepeatedInParquetsStatistics(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "f.parquet"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	w := parquetWriter(file, payloadColumns(7))
	if err := writeRows(w, payloadColumns(7), []*row{{payloads: map[int][]byte{7: make([]byte, 8_000_000)}}}); err != nil {
		t.Fatal(err)
	}
	if err := w.close(nil); err != nil {
		t.Fatal(err)
	}
	if info, err := file.Stat(); err != nil || info.Size() > 100_000 {
		t.Errorf("8 MB of zeros gave the file %+v, %v", info, err)
	}
}
