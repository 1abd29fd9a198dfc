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

	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/util/durable"
)

// The state file is one line of magic, version and the XXH3 of the rest, then the state as JSON.
const (
	stateFile = "state"
	stateHead = "kestrel-readout 1 %016x"
)

var errStateDamaged = errors.New("the readout's state file is damaged")

// withHead puts a line with a text's hash in front of it.
func withHead(format string, text []byte) []byte {
	return append(fmt.Appendf(nil, format+"\n", xxh3.Hash(text)), text...)
}

// afterHead undoes withHead. It returns nil if the file is damaged.
func afterHead(format string, file []byte) []byte {
	head, text, _ := bytes.Cut(file, []byte("\n"))
	if string(head) != fmt.Sprintf(format, xxh3.Hash(text)) {
		return nil
	}
	return text
}

// DecodeState reads the bytes of a state file.
func DecodeState(file []byte) (follower.State, error) {
	var state follower.State
	text := afterHead(stateHead, file)
	if text == nil {
		return state, errStateDamaged
	}
	err := json.Unmarshal(text, &state)
	return state, err
}

// LoadState reads the state file in a readout's folder. A readout that has none starts from the zero state.
func LoadState(dir string) (follower.State, error) {
	file, err := os.ReadFile(filepath.Join(dir, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return follower.State{}, nil
	} else if err != nil {
		return follower.State{}, err
	}
	return DecodeState(file)
}

// EncodeState gives the bytes of a state file.
func EncodeState(state follower.State) ([]byte, error) {
	text, err := json.Marshal(struct {
		Orders json.RawMessage `json:"orders"` // in place of the state's, so that unknown fields are kept
		follower.State
	}{state.Orders.Text(), state})
	return withHead(stateHead, text), err
}

// saveState replaces the state file in one synced step, and then shelves the menus of its orders.
func saveState(dir string, state follower.State) error {
	file, err := EncodeState(state)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(dir, stateFile), file, 0o644), shelveMenus(dir, &state.Orders))
}
