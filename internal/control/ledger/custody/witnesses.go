package custody

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const (
	// WitnessWait is how long a silent farm node is waited for to confirm a crash. It outlasts a restart or a short cut,
	// so that those do not leave a sick node's word to stand alone.
	WitnessWait = 30 * time.Second
	// If no node has been heard for deafAfter, the leader may be what was away, and the wait begins again.
	deafAfter = 5 * time.Second
)

// witnesses knows which farm nodes could repeat an algorithm's failure.
type witnesses struct {
	since, until time.Time // the leader has heard from the farm throughout
	last         map[string]lastWord
	streaks      map[string]streak
}

// streak is a node's latest tasks, which have all failed or all succeeded.
type streak struct {
	failed      bool
	first, last time.Time
}

func (w *witnesses) noteTask(node string, failed bool, now time.Time) {
	if w.streaks == nil {
		w.streaks = map[string]streak{}
	}
	s, known := w.streaks[node]
	if !known || s.failed != failed {
		s = streak{failed: failed, first: now}
	}
	s.last = now
	w.streaks[node] = s
}

// useless reports whether a node's tasks still fail, and have for WitnessWait in which none of another node's did. A
// fault that hits all nodes makes none useless.
func (w *witnesses) useless(node string, now time.Time) bool {
	s := w.streaks[node]
	if !s.failed || s.last.Sub(s.first) < WitnessWait || now.Sub(s.last) > WitnessWait {
		return false
	}
	for _, other := range w.streaks {
		if !other.failed && s.last.Sub(other.first) >= WitnessWait {
			return true
		}
	}
	return false
}

type lastWord struct {
	at      time.Time
	refused []string // menus
}

func (w *witnesses) hear(node string, refused []string, now time.Time) {
	if w.last == nil {
		w.last = map[string]lastWord{}
	}
	if now.Sub(w.until) > deafAfter {
		w.since = now
	}
	w.until, w.last[node] = now, lastWord{now, refused}
}

// Witnesses is the number of farm nodes that can run a menu, and are alive or still waited for.
func (ls *Leases) Witnesses(version string, now time.Time) int {
	ls.Now = now
	return len(ls.listWitnesses([]string{version}, nil))
}

// oneWitness reports whether at most one node could try a task's suspects.
func (ls *Leases) oneWitness(menus []string, moves []model.Move) bool {
	return len(slices.DeleteFunc(ls.listWitnesses(menus, moves), func(node string) bool { return ls.witnesses.useless(node, ls.Now) })) <= 1
}

func (ls *Leases) listWitnesses(menus []string, moves []model.Move) (nodes []string) {
	w := &ls.witnesses
	allAwaited := ls.Now.Sub(w.until) > deafAfter || ls.Now.Sub(w.since) < WitnessWait
	for name, m := range ls.members.ByName {
		last := w.last[name]
		awaited := allAwaited || ls.Now.Sub(last.at) < WitnessWait
		if m.Node.Role == site.Farm && m.Standing == model.Present && awaited && firstRefused(menus, last.refused, moves) < 0 {
			nodes = append(nodes, name)
		}
	}
	return nodes
}

// firstRefused is the index of the first of a task's menus that a node has refused and would need, or -1.
func firstRefused(menus, refused []string, moves []model.Move) int {
	return slices.IndexFunc(menus, func(version string) bool {
		return slices.Contains(refused, version) && !slices.ContainsFunc(moves, func(m model.Move) bool { return m.From == conditions.Base(version) })
	})
}
