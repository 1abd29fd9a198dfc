package export_test

import (
	"bufio"
	"bytes"
	"os"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/export/raw"
)

func TestARawHeaderCountsTheDestroyedEvents(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	c.WriteOff(t, 1)
	cfg := config(t, c, export.Raw)
	exportAll(t, cfg)
	file, err := os.ReadFile(cfg.Dir + "/run000001-block000001.raw")
	must(t, err)
	r, err := raw.NewReader(bufio.NewReader(bytes.NewReader(file)))
	if must(t, err); r.Header.Destroyed != 150 {
		t.Errorf("the header is %+v", r.Header)
	}
}
