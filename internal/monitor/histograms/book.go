// Package histograms merges the farm's live histograms in control's leader, and keeps them for each run.
//
// Its records are committed beside the ledger's, which neither loads nor mirrors them. Each is JSON:
//
//	~histograms/runs          the size of each run's record
//	~histograms/run/N         a run's histograms
//	~histograms/menu/FAMILY   the histograms that a family of menus was given at site version 3; the ledger has later ones
package histograms

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// keyPrefix sorts after ledger.ColdPrefix.
	keyPrefix = "~histograms/"
	sizesKey  = keyPrefix + "runs"

	// SavePeriod is how often [Book.Save] must be called.
	SavePeriod = 250 * time.Millisecond
	// savedPerSecond bounds the bytes that a run's counts add to the quorum's commits, until the gap between saves is longestGap.
	savedPerSecond, longestGap = 100_000, 4 * time.Second
	// KeptBytes bounds the records of all runs. The oldest are deleted first.
	KeptBytes = 256 << 20
	// mostLoaded is how many runs stay in memory when they have nothing to save.
	mostLoaded = 16
)

// Config is what a Book needs.
type Config struct {
	// Get returns a committed record, or nil if there is none.
	Get func(key string) ([]byte, error)
	// Menu parses a stored menu.
	Menu func(version string) (*menu.Menu, error)
	// Family returns the histograms that a [menu.Menu.Family] was last given in the ledger, and false if it never was.
	Family func(family string) (model.FamilyHistograms, bool)
	// Boards is how many the detector has.
	Boards int
	Log    *slog.Logger
}

// Book holds the histograms for one term of control's leader. It is safe for concurrent use. It reads a record only when
// that is needed, so it does not slow a change of leader.
type Book struct {
	config    Config
	keptBytes int

	declaring sync.Mutex              // is held while a declaration is made, and never taken under mu
	families  map[string]familyRecord // those that this term has stored; guarded by declaring
	declared  *lru.Cache              // by declaredKey
	edits     atomic.Uint64           // counts the calls of ForgetDeclared

	mu      sync.Mutex
	sizes   map[ids.Run]int // of the runs that are kept; nil until it has been read
	runs    map[ids.Run]*run
	reports map[string]lastReport // by node
	uses    uint64                // counts the uses of runs

	// changing guards changes. It is held only briefly, since every commit takes it.
	changing sync.Mutex
	changes  Changes
}

type lastReport struct {
	boot, number uint64
	saves        []*save
}

// save stands for counts or declarations on their way to the quorum.
type save struct{ done chan struct{} }

func newSave() *save { return &save{make(chan struct{})} }

// Saved is what must be committed before a caller is answered.
type Saved []*save

// Await reports whether all of it was committed before the caller gave up, or the term ended.
func (s Saved) Await(givenUp, ended <-chan struct{}) bool {
	for _, each := range s {
		select {
		case <-each.done:
		case <-givenUp:
			return false
		case <-ended:
			return false
		}
	}
	return true
}

// Changes is records for the leader to commit.
type Changes struct {
	Puts    map[string][]byte
	Deletes []string
	saves   []*save
}

// Committed must be called once the quorum has stored the changes.
func (c Changes) Committed() {
	for _, s := range c.saves {
		close(s.done)
	}
}

// NewBook resumes from the records that earlier leaders have committed.
func NewBook(c Config) *Book {
	return &Book{
		config: c, keptBytes: KeptBytes, declared: lru.New(mostDeclared), families: map[string]familyRecord{},
		runs: map[ids.Run]*run{}, reports: map[string]lastReport{},
	}
}

// Changes returns what has not been returned before.
func (b *Book) Changes() (c Changes) {
	b.changing.Lock()
	defer b.changing.Unlock()
	c, b.changes = b.changes, Changes{}
	return c
}

// change adds to the next commit, all or none.
func (b *Book) change(c Changes) {
	b.changing.Lock()
	defer b.changing.Unlock()
	if b.changes.Puts == nil {
		b.changes.Puts = map[string][]byte{}
	}
	maps.Copy(b.changes.Puts, c.Puts)
	for _, key := range c.Deletes {
		delete(b.changes.Puts, key)
	}
	b.changes.Deletes, b.changes.saves = append(b.changes.Deletes, c.Deletes...), append(b.changes.saves, c.saves...)
}

func encode(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err) // the records are plain data, and their numbers finite
	}
	return text
}

// read reports whether there is a sound record. A damaged one counts as none, since histograms can be done without.
func read[Record any](c Config, key string) (record Record, found bool, _ error) {
	text, err := c.Get(key)
	if err != nil || text == nil {
		return record, false, err
	}
	if err := json.Unmarshal(text, &record); err != nil {
		c.Log.Warn("a record of histograms is unreadable, and starts afresh", "key", key, "error", err)
		return *new(Record), false, nil
	}
	return record, true, nil
}

func runKey(number ids.Run) string { return fmt.Sprint(keyPrefix, "run/", number) }

func (b *Book) loadSizes() error {
	if b.sizes != nil {
		return nil
	}
	sizes, _, err := read[map[ids.Run]int](b.config, sizesKey)
	if err == nil {
		b.sizes = map[ids.Run]int{}
		maps.Copy(b.sizes, sizes)
	}
	return err
}

// load returns a run, which is empty if it has no histograms.
func (b *Book) load(number ids.Run) (*run, error) {
	if err := b.loadSizes(); err != nil {
		return nil, err
	}
	if b.runs[number] == nil {
		var record runRecord
		if _, kept := b.sizes[number]; kept {
			var err error
			if record, _, err = read[runRecord](b.config, runKey(number)); err != nil {
				return nil, err
			}
		}
		b.runs[number] = runOf(record)
	}
	b.uses++
	b.runs[number].used = b.uses
	return b.runs[number], nil
}

// Add merges a farm node's counts, unless it has done so before.
func (b *Book) Add(report nodeapi.HistogramReport, now time.Time) (Saved, error) {
	menus := make([]*declaration, len(report.Parts))
	for i, part := range report.Parts {
		var err error
		if menus[i], err = b.declaration(part.Menu); err != nil {
			return nil, err
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := b.reports[report.Node]; last.boot == report.Boot && last.number >= report.Number {
		return last.saves, nil
	}
	var saves []*save
	for i, part := range report.Parts {
		r, err := b.load(part.Run)
		if err != nil {
			return nil, err // which ends the term
		}
		if err := r.add(part.Counts, menus[i], now); err != nil {
			b.config.Log.Warn("some of a node's counts are left out", "node", report.Node, "error", err)
		}
		if len(r.histograms) == 0 {
			continue
		} else if r.unsaved == nil {
			r.unsaved, b.sizes[part.Run] = newSave(), max(b.sizes[part.Run], 1)
		}
		saves = append(saves, r.unsaved)
	}
	b.reports[report.Node] = lastReport{report.Boot, report.Number, saves}
	return saves, nil
}

// Save adds to the Changes the runs that are due to be stored, and reports whether there were any.
func (b *Book) Save(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := Changes{Puts: map[string][]byte{}}
	for number, r := range b.runs {
		if gap := min(time.Duration(b.sizes[number])*time.Second/savedPerSecond, longestGap); r.unsaved != nil && now.Sub(r.savedAt) >= gap {
			record := encode(r.record())
			c.Puts[runKey(number)], c.saves = record, append(c.saves, r.unsaved)
			r.saving, r.unsaved, r.savedAt = r.unsaved, nil, now
			// The list of sizes has an entry for every run, so it is stored again only when a run has grown by much.
			if len(record) > b.sizes[number] {
				b.sizes[number], c.Puts[sizesKey] = len(record)*9/8, nil
			}
		}
	}
	if _, grown := c.Puts[sizesKey]; grown {
		c.Deletes = b.deleteOldest()
		c.Puts[sizesKey] = encode(b.sizes)
	}
	b.unload(now)
	if len(c.saves) > 0 {
		b.change(c)
	}
	return len(c.saves) > 0
}

// deleteOldest keeps the records within their bound. It spares the runs that are being filled, and their references.
func (b *Book) deleteOldest() (keys []string) {
	total, spared := 0, map[ids.Run]bool{}
	for _, bytes := range b.sizes {
		total += bytes
	}
	for number, r := range b.runs {
		spared[number] = spared[number] || !r.settled()
		for _, h := range r.histograms {
			spared[h.Spec.Reference] = spared[h.Spec.Reference] || !r.settled()
		}
	}
	for _, number := range slices.Sorted(maps.Keys(b.sizes)) {
		if total > b.keptBytes && !spared[number] {
			keys, total = append(keys, runKey(number)), total-b.sizes[number]
			delete(b.sizes, number)
			delete(b.runs, number)
		}
	}
	return keys
}

// unload frees the memory of the runs that were used longest ago.
func (b *Book) unload(now time.Time) {
	for _, r := range b.runs {
		r.forgetOld(now)
	}
	if len(b.runs) <= mostLoaded {
		return
	}
	byUse := slices.SortedFunc(maps.Keys(b.runs), func(x, y ids.Run) int { return int(b.runs[x].used) - int(b.runs[y].used) })
	for _, number := range byUse[:len(byUse)-mostLoaded] {
		if r := b.runs[number]; r.settled() && len(r.recent) == 0 {
			delete(b.runs, number)
		}
	}
}
