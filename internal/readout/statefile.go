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

	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/util/durable"
)

// The state file is one line of magic, version and the XXH3 of the rest, then the state as JSON.
const (
	stateFile = "state"
	stateHead = "kestrel-readout 1 %016x"
)

var errStateDamaged = errors.New("the readout's state file is damaged")

// DecodeState reads the bytes of a state file.
func DecodeState(file []byte) (succession.State, error) {
	var state succession.State
	head, text, _ := bytes.Cut(file, []byte("\n"))
	if string(head) != fmt.Sprintf(stateHead, xxh3.Hash(text)) {
		return state, errStateDamaged
	}
	return state, json.Unmarshal(text, &state)
}

// LoadState reads the state file in a readout's folder. A readout that has none starts from the zero state.
func LoadState(dir string) (succession.State, error) {
	file, err := os.ReadFile(filepath.Join(dir, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return succession.State{}, nil
	} else if err != nil {
		return succession.State{}, err
	}
	return DecodeState(file)
}

// EncodeState gives the bytes of a state file.
func EncodeState(state succession.State) ([]byte, error) {
	text, err := json.Marshal(state)
	return append(fmt.Appendf(nil, stateHead+"\n", xxh3.Hash(text)), text...), err
}

// saveState replaces the state file in one synced step.
func saveState(dir string, state succession.State) error {
	file, err := EncodeState(state)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, stateFile), file, 0o644)
}
