package readout

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/util/durable"
	"valmont.example/kestrel/internal/util/pace"
)

// A heartbeat tells of the last mostLackedFills fills with a loss, each in at most mostLackedRanges ranges.
const mostLackedFills, mostLackedRanges = 4, 32

// The file has the state file's form.
const (
	lackedFile = "lacked"
	lackedHead = "kestrel-lacked 1 %016x"
)

// lacked is the IDs, by fill, for which this readout has answered that it has nothing. It outlasts a fill's buffer and the
// process, since control may hear of them only after the fill's end. It is safe for concurrent use.
type lacked struct {
	path    string
	saveDue pace.WakeUp

	mu    sync.Mutex
	fills []lackedOfFill // oldest first
}

type lackedOfFill struct {
	Fill wire.FillID `json:"fill"`
	IDs  ids.Set     `json:"ids"`
}

// loadLacked begins with nothing if the folder has no sound file.
func loadLacked(dir string) *lacked {
	l := &lacked{path: filepath.Join(dir, lackedFile), saveDue: pace.NewWakeUp()}
	if file, err := os.ReadFile(l.path); err == nil && json.Unmarshal(afterHead(lackedHead, file), &l.fills) != nil {
		slog.Warn("passed over a damaged file", "path", l.path)
		l.fills = nil
	}
	return l
}

// begin forgets any other fill of this one's number, which an earlier ledger gave out.
func (l *lacked) begin(fill wire.FillID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.IndexFunc(l.fills, func(f lackedOfFill) bool { return f.Fill.Number == fill.Number && f.Fill != fill }); at >= 0 {
		l.fills = slices.Delete(l.fills, at, at+1)
		l.saveDue.Ask()
	}
}

func (l *lacked) add(fill wire.FillID, r ids.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.IndexFunc(l.fills, func(f lackedOfFill) bool { return f.Fill == fill })
	if at < 0 {
		l.fills = append(l.fills[max(len(l.fills)-mostLackedFills+1, 0):], lackedOfFill{Fill: fill})
		at = len(l.fills) - 1
	}
	set := &l.fills[at].IDs
	if set.Add(r); len(*set) > mostLackedRanges {
		*set = ids.Of(set.Span())
	}
	l.saveDue.Ask()
}

func (l *lacked) all() map[ids.Fill]ids.Set {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[ids.Fill]ids.Set{}
	for _, f := range l.fills {
		all[f.Fill.Number] = f.IDs.Clone()
	}
	return all
}

// keep keeps the file up to date until ctx ends. A disk that fails is named for the state file.
func (l *lacked) keep(ctx context.Context) {
	for l.saveDue.Await(ctx) {
		if l.save() != nil {
			l.saveDue.Ask()
		}
		pace.Sleep(ctx, saveAgainAfter)
	}
}

func (l *lacked) save() error {
	l.mu.Lock()
	text, err := json.Marshal(l.fills)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return durable.WriteFile(l.path, withHead(lackedHead, text), 0o644)
}
