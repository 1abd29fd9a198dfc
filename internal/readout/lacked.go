package readout

import (
	"maps"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
)

// A heartbeat tells of the last mostLackedFills fills with a loss, each in at most mostLackedRanges ranges.
const mostLackedFills, mostLackedRanges = 4, 32

// lacked is the IDs, by fill, for which this process has answered that it has nothing. It outlasts a fill's buffer,
// since control may hear of them only after the fill's end. It is safe for concurrent use.
type lacked struct {
	mu    sync.Mutex
	fills map[uint32]ids.Set
}

func (l *lacked) add(fill uint32, r ids.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fills == nil {
		l.fills = map[uint32]ids.Set{}
	}
	set := l.fills[fill]
	if set.Add(r); len(set) > mostLackedRanges {
		set = ids.Of(set.Span())
	}
	if l.fills[fill] = set; len(l.fills) > mostLackedFills {
		delete(l.fills, slices.Min(slices.Collect(maps.Keys(l.fills))))
	}
}

func (l *lacked) all() map[uint32]ids.Set {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := maps.Clone(l.fills)
	for fill, set := range all {
		all[fill] = set.Clone()
	}
	return all
}
