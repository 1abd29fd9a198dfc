package readout

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/util/durable"
)

// The plan file is one line of magic, version and the XXH3 of the rest, then the record as JSON.
const (
	recordFile = "plan"
	recordHead = "kestrel-plan 1 %016x"
)

var errRecordDamaged = errors.New("the plan file is damaged")

func encodeRecord(record plan.Record) ([]byte, error) {
	text, err := json.Marshal(record)
	return append(fmt.Appendf(nil, recordHead+"\n", xxh3.Hash(text)), text...), err
}

func decodeRecord(file []byte) (plan.Record, error) {
	var record plan.Record
	head, text, _ := bytes.Cut(file, []byte("\n"))
	if string(head) != fmt.Sprintf(recordHead, xxh3.Hash(text)) {
		return record, errRecordDamaged
	}
	return record, json.Unmarshal(text, &record)
}

// loadRecord reads the plan file. A readout that has none starts from the zero record.
func loadRecord(dir string) (plan.Record, error) {
	file, err := os.ReadFile(filepath.Join(dir, recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		return plan.Record{}, nil
	} else if err != nil {
		return plan.Record{}, err
	}
	return decodeRecord(file)
}

// saveRecord replaces the plan file in one synced step.
func saveRecord(dir string, record plan.Record) error {
	file, err := encodeRecord(record)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, recordFile), file, 0o644)
}
