package control

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

const (
	maxNotesBytes = 128 << 20 // all together, so that any topic fits a reply
	noteOverhead  = 512       // counted for each note, and a bound on its names
	noteLife      = 30 * time.Minute
)

// notes holds the messages that the machines of a `kestrel fill` send each other through control.
type notes struct {
	mu     sync.Mutex
	topics map[string]*topic
	bytes  int
}

type topic struct {
	byHost  map[string]userapi.Note
	bytes   int
	written time.Time
}

func (l *leader) putNote(c caller, note userapi.Note) (rpc.None, error) {
	err := l.notes.put(note, time.Now())
	c.changed.Store(err == nil)
	return rpc.None{}, err
}

func (l *leader) getNotes(_ caller, query userapi.NoteQuery) ([]userapi.Note, error) {
	return l.notes.get(query.Topic), nil
}

func (n *notes) put(note userapi.Note, now time.Time) error {
	if len(note.Data) > userapi.MaxNoteBytes || len(note.Topic)+len(note.Host) > noteOverhead {
		return rpc.ErrInvalid.With("a note may have %d bytes, and %d more for its topic and host", userapi.MaxNoteBytes, noteOverhead)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.expire(now)
	t := cmp.Or(n.topics[note.Topic], &topic{byHost: map[string]userapi.Note{}})
	growth := len(note.Data) + noteOverhead
	if old, ok := t.byHost[note.Host]; ok {
		growth = len(note.Data) - len(old.Data)
	}
	if n.bytes+growth > maxNotesBytes {
		return rpc.ErrConflict.With("the leader already holds %d bytes of notes", n.bytes)
	}
	if n.topics == nil {
		n.topics = map[string]*topic{}
	}
	n.topics[note.Topic], t.byHost[note.Host], t.written = t, note, now
	t.bytes += growth
	n.bytes += growth
	return nil
}

// expire drops the topics that nobody writes to any more.
func (n *notes) expire(now time.Time) {
	for name, t := range n.topics {
		if now.Sub(t.written) > noteLife {
			n.bytes -= t.bytes
			delete(n.topics, name)
		}
	}
}

func (n *notes) get(name string) []userapi.Note {
	n.mu.Lock()
	defer n.mu.Unlock()
	t := n.topics[name]
	if t == nil {
		return nil
	}
	return slices.SortedFunc(maps.Values(t.byHost), func(a, b userapi.Note) int { return cmp.Compare(a.Host, b.Host) })
}
