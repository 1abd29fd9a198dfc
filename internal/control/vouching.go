package control

import (
	"cmp"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// witnesses remembers what the stores say of their mirrors to a member that does not lead. While there is no leader,
// stores keep trying each member in turn, so every member hears them.
type witnesses struct {
	mu    sync.Mutex
	words map[string]witnessWord // by the store's address
}

type witnessWord struct {
	rack  int
	knows mirrorwire.Position // the last commit that the store has mirrored, or has been told is safe
	at    time.Time
}

// note takes the text of one StoreSync, or of a batch of them.
func (w *witnesses) note(text []byte, now time.Time) {
	syncs := make([]struct {
		Node   site.Node         `json:"node"`
		Mirror mirrorwire.Report `json:"mirror"`
	}, 1)
	if json.Unmarshal(text, &syncs[0]) != nil && json.Unmarshal(text, &syncs) != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.words == nil {
		w.words = map[string]witnessWord{}
	}
	for _, s := range syncs {
		w.words[s.Node.DataAddr()] = witnessWord{s.Node.Rack, mirrorwire.Later(s.Mirror.Mark, s.Mirror.Copy), now}
	}
}

// vouchFor reports whether stores in all racks but one have lately called, and no store knows of a commit after the given
// one. Racks that had left the site by that commit do not count. It only keeps control from going on with a ledger that
// would prove stale, while a silent member may have a better one. The new leader still makes the ledger's own, stricter
// check before it acts.
func (w *witnesses) vouchFor(last commitlog.Record, stores []site.Node, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.words, func(_ string, word witnessWord) bool { return now.Sub(word.at) > rpc.Patience })
	racks, heard := map[int]bool{}, map[int]bool{}
	for _, n := range stores {
		racks[n.Rack] = true
	}
	for _, word := range w.words {
		if word.knows.Compare(last.At) > 0 {
			return false
		} else if word.knows.Era != 0 { // an empty disk knows nothing
			heard[word.rack] = true
		}
	}
	return len(heard) >= max(min(cmp.Or(last.RacksInUse, len(racks)), len(racks))-1, 1)
}

// vouched is the member's quorum.Config.Vouched.
func (s *server) vouched(record []byte) bool {
	return s.witnesses.vouchFor(ledger.LastCommit(record), s.site.Of(site.Store), time.Now())
}
