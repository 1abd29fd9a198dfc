package bulletin

import (
	"encoding/json"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/proto/rpc"
)

// CommandsKept is far more commands than operators give while one of them is being repeated. A program can give
// more, so the latest KeptOfEachKind of each kind stay beyond those.
const CommandsKept, KeptOfEachKind = 256, 16

// Obeyed is a command that has had its effect.
type Obeyed struct {
	Token string          `json:"token"`
	Reply json.RawMessage `json:"reply"`
	// Confirmed means that its reply is refused while its commit cannot become safe.
	Confirmed bool `json:"confirmed,omitempty"`
	// Idle means that it found nothing to do.
	Idle bool `json:"idle,omitempty"`
	// Call is the path at which it was given.
	Call string `json:"call,omitempty"`
}

// WithoutOldCommands leaves out the commands that need not be remembered any more.
func WithoutOldCommands(commands []Obeyed) (kept []Obeyed) {
	type kind struct {
		call string
		idle bool
	}
	newer := map[kind]int{}
	for _, c := range slices.Backward(commands) {
		k := kind{c.Call, c.Idle}
		if newer[k]++; len(kept) < CommandsKept || newer[k] <= KeptOfEachKind {
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	return kept
}

// RememberRecovery notes that the command with this token has had the ledger rebuilt, or go on without some stores.
func (hi *History) RememberRecovery(token string) {
	token, call, _ := strings.Cut(token, " ")
	hi.Commands = WithoutOldCommands(append(hi.Commands, Obeyed{Token: token, Reply: persist.MustJSON(rpc.None{}), Call: call}))
	hi.Dirty[persist.CommandsKey] = &hi.Commands
}
