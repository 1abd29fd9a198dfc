package segfiles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// A salvage removes the file that it has read, so it must not pass over a record that it does not know.
func TestAnOpenFileWithANewTypeOfRecordIsKeptWhole(t *testing.T) {
	const name, checkAt = 1, segment.HeadBytes - crc32.Size
	stream := append(records(0, 2), records(1, 2)...)
	if _, err := segment.NewBuilder(segment.Buffer, name).Feed(stream); err != nil {
		t.Fatal(err)
	}
	headSum := func() uint32 { return crc32.Checksum(stream[:checkAt], crc32.MakeTable(crc32.Castagnoli)) }
	stamp := binary.LittleEndian.Uint32(stream[checkAt:]) ^ headSum()
	stream[0] = 200
	binary.LittleEndian.PutUint32(stream[checkAt:], headSum()^stamp)

	dir, file := t.TempDir(), append(segment.AppendHeader(nil, segment.Buffer, name), stream...)
	path := filepath.Join(dir, "buffer/0000000000000001-00000000.open")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, file, 0o600)); err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{FS: disk.Folder(dir), BufferBytes: 1 << 20, Observer: &news{open: map[string]bool{}}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Tend(); !errors.Is(err, segment.ErrNewer) || len(s.List()) > 0 {
		t.Errorf("the salvage gives %v, and has sealed %v", err, s.List())
	}
	if kept, err := os.ReadFile(path); !bytes.Equal(kept, file) {
		t.Errorf("the file has changed: %v", err)
	}
}
