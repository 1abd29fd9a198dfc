package drive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

func readRawFile(path string) (file record.File) {
	data, err := os.ReadFile(path)
	if err == nil {
		file, err = parseRaw(data)
	}
	if err != nil {
		file.Error = fmt.Sprintf("%s: %v", path, err)
	}
	return file
}

// parseRaw follows docs/formats/raw.md. It steps over the menu and the sheet.
func parseRaw(data []byte) (file record.File, err error) {
	const recordsBeforeEvents = 3
	data, ok := bytes.CutPrefix(data, []byte("KRAW\x01\x00\x00\x00"))
	if !ok {
		return file, errors.New("not a raw file of version 1")
	}
	for n := 0; len(data) > 0 || n < recordsBeforeEvents; n++ {
		if len(data) < 8 || uint64(le.Uint32(data)) > uint64(len(data)-8) {
			return file, fmt.Errorf("record %d is cut short", n)
		}
		end := 4 + int(le.Uint32(data))
		payload := data[4:end]
		switch {
		case crc32.Checksum(data[:end], crc32.MakeTable(crc32.Castagnoli)) != le.Uint32(data[end:]):
			return file, fmt.Errorf("record %d fails its checksum", n)
		case n == 0:
			if err := json.Unmarshal(payload, &file.Header); err != nil {
				return file, err
			}
		case n >= recordsBeforeEvents && len(payload) < 8:
			return file, fmt.Errorf("record %d has no event ID", n)
		case n >= recordsBeforeEvents:
			file.Events = append(file.Events, record.Event{ID: le.Uint64(payload), SHA256: beam.Sum(payload[8:])})
		}
		data = data[end+4:]
	}
	return file, nil
}
