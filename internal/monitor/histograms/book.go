// Package histograms merges the farm's live histograms in control's leader, and keeps them for each run.
//
// Its records are committed beside the ledger's, which neither loads nor mirrors them. Each is JSON. From site version 4 on,
// those of runs are compressed with Zstandard.
//
//	~histograms/runs          the size of each run
//	~histograms/references    the runs that are named as references, each with the last run that named it
//	~histograms/run/N         the list of a run's histograms, and the reports that it has counted
//	~histograms/run/N/PAGE    some of its histograms; at site version 3, the run's record has them all
//	~histograms/menu/FAMILY   the histograms that a family of menus was given at site version 3; the ledger has later ones
package histograms

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/siteversion"
)

const (
	// SavePeriod is how often [Book.Save] must be called.
	SavePeriod = 250 * time.Millisecond
	// savedPerSecond bounds the bytes that a run's counts add to the quorum's commits, until the gap between saves is longestGap.
	savedPerSecond, longestGap = 100_000, 4 * time.Second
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
	Boards      int
	SiteVersion func() siteversion.Version
	Log         *slog.Logger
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

	mu                sync.Mutex
	sizes             map[ids.Run]int // of the runs that are kept; nil until it has been read
	runs              map[ids.Run]*run
	uses              uint64              // counts the uses of runs and pages
	references        map[ids.Run]ids.Run // as they are stored; read with sizes
	referencesChanged bool
	growth            map[growthKey]*growth
	cells             scratch

	// changing guards changes. It is held only briefly, since every commit takes it.
	changing sync.Mutex
	changes  Changes
}

// save stands for counts or declarations on their way to the quorum.
type save struct{ done chan struct{} }

func newSave() *save { return &save{make(chan struct{})} }

// committed is true for a nil save.
func (s *save) committed() bool {
	if s == nil {
		return true
	}
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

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
		runs: map[ids.Run]*run{}, growth: map[growthKey]*growth{},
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

func (b *Book) loadSizes() error {
	if b.sizes != nil {
		return nil
	}
	sizes, _, err := read[map[ids.Run]int](b.config, sizesKey)
	if err != nil {
		return err
	}
	references, _, err := read[map[ids.Run]ids.Run](b.config, referencesKey)
	if err != nil {
		return err
	}
	b.sizes, b.references = map[ids.Run]int{}, map[ids.Run]ids.Run{}
	maps.Copy(b.sizes, sizes)
	maps.Copy(b.references, references)
	return nil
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
		b.runs[number] = runOf(number, record)
	}
	b.uses++
	b.runs[number].used = b.uses
	return b.runs[number], nil
}

// histogram returns nil if the run has none with that ID.
func (b *Book) histogram(r *run, id histogram.ID) (*merged, error) {
	f := r.forms[id]
	if f == nil {
		return nil, nil
	}
	p := r.pages[f.Page]
	if p.histograms == nil {
		record, _, err := read[pageRecord](b.config, pageKey(r.number, f.Page))
		if err != nil {
			return nil, err
		}
		p.restore(record)
	}
	if p.used = b.uses; p.histograms[id] == nil { // its record was damaged
		delete(r.forms, id)
	}
	return p.histograms[id], nil
}

// Add merges a farm node's counts into each run that does not have them yet.
func (b *Book) Add(report nodeapi.HistogramReport, now time.Time) (saves Saved, _ error) {
	parts, err := b.open(report)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range parts { // all that can fail comes first, since the node will repeat the whole report
		if err := b.loadFor(&parts[i]); err != nil {
			return nil, err
		}
	}
	for _, p := range parts {
		if last := p.to.reports[report.Node]; last.Boot == report.Boot && last.Number >= report.Number {
			continue
		}
		if err := b.merge(p, now); err != nil {
			b.config.Log.Warn("some of a node's counts are left out", "node", report.Node, "error", err)
		}
		if len(p.to.forms) > 0 && p.to.unsaved == nil {
			p.to.unsaved, b.sizes[p.Run] = newSave(), max(b.sizes[p.Run], 1)
		}
		b.noteReferences(p.declared, p.Run)
	}
	for _, p := range parts {
		r := p.to
		if last := r.reports[report.Node]; last.Boot != report.Boot || last.Number < report.Number {
			r.reports[report.Node] = reportNumber{report.Boot, report.Number}
		}
		if report.Leaving {
			r.due = now
		}
		if r.unsaved != nil {
			saves = append(saves, r.unsaved)
		} else if r.saving != nil {
			saves = append(saves, r.saving)
		}
	}
	return saves, nil
}

// reportedPart is one part of a report, with what it takes to merge it.
type reportedPart struct {
	nodeapi.HistogramCounts
	declared *declaration
	entries  []histogram.Entry
	to       *run
}

func (b *Book) open(report nodeapi.HistogramReport) (parts []reportedPart, _ error) {
	for _, counts := range report.Parts {
		declared, err := b.declaration(counts.Menu)
		if err != nil {
			return nil, err
		}
		entries, err := histogram.Entries(counts.Counts)
		if err != nil {
			b.config.Log.Warn("some of a node's counts are left out", "node", report.Node, "error", err)
		}
		parts = append(parts, reportedPart{HistogramCounts: counts, declared: declared, entries: entries})
	}
	return parts, nil
}

// loadFor brings a part's run into memory, with the pages that it adds to.
func (b *Book) loadFor(p *reportedPart) (err error) {
	p.to, err = b.load(p.Run)
	for i := 0; i < len(p.entries) && err == nil; i++ {
		_, err = b.histogram(p.to, p.entries[i].ID)
	}
	return err
}

// merge leaves out the counts of a form that neither the run nor a former declaration has.
func (b *Book) merge(p reportedPart, now time.Time) (err error) {
	r, given := p.to, form{Family: p.declared.family, Given: p.declared.given}
	r.reach[given.Family] = max(r.reach[given.Family], p.Blocks.End)
	unknown := 0
	for _, e := range p.entries {
		spec := p.declared.specs[e.ID]
		if r.forms[e.ID] == nil && spec == nil {
			former := b.formerDeclaration(p.Menu, p.declared, e.ID)
			if former == nil {
				unknown++
				continue
			}
			r.place(e.ID, former.specs[e.ID])
			r.forms[e.ID].Family, r.forms[e.ID].Given = former.family, former.given
		} else if r.forms[e.ID] == nil {
			r.place(e.ID, spec)
		}
		f := r.forms[e.ID]
		h := r.pages[f.Page].histograms[e.ID]
		if r.pages[f.Page].stored = false; spec != nil && r.compareAge(&given, f) >= 0 {
			h.spec, f.Family, f.Given = *spec, given.Family, given.Given
		}
		err = errors.Join(err, h.sum.Add(e), r.latest(e.ID, h.sum.Size(), now).Add(e))
		if spec != nil && spec.Alarm > 0 && !spec.BuiltIn {
			b.noteGrowth(p, spec, e)
		}
	}
	if unknown > 0 {
		err = errors.Join(err, fmt.Errorf("%d histograms were edited before run %d had any of their counts", unknown, p.Run))
	}
	return err
}

// Save adds to the Changes the runs that are due to be stored, and reports whether there were any.
func (b *Book) Save(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	c, grown := Changes{Puts: map[string][]byte{}}, false
	for number, r := range b.runs {
		if r.unsaved == nil || now.Before(r.due) {
			continue
		}
		r.saving, r.unsaved, c.saves = r.unsaved, nil, append(c.saves, r.unsaved)
		// The list of sizes has an entry for every run, so it is stored again only when a run has grown by much.
		if size := b.store(r, &c); size > b.sizes[number] {
			b.sizes[number], grown = size*9/8, true
		}
		r.due = now.Add(min(time.Duration(r.written)*time.Second/savedPerSecond, longestGap))
	}
	if grown {
		b.deleteOldest(&c)
		c.Puts[sizesKey] = encode(b.sizes)
	}
	if len(c.saves) > 0 {
		if b.referencesChanged {
			c.Puts[referencesKey], b.referencesChanged = encode(b.references), false
		}
		b.change(c)
	}
	b.unload(now)
	return len(c.saves) > 0
}

// store puts a run among the changes, in the form that the site's version allows, and returns its size.
func (b *Book) store(r *run, c *Changes) (size int) {
	var dropped int
	if b.config.SiteVersion() >= siteversion.Fourth || r.paged {
		dropped, size, r.paged = r.trimPages(b.keptBytes/2, c), r.storePages(c, &b.cells), true
	} else {
		dropped, size = r.trimWhole(), r.storeWhole(c, &b.cells)
	}
	if dropped > 0 {
		b.config.Log.Warn("a run has no room for the earliest forms of its histograms", "run", r.number, "deleted", dropped)
	}
	return size
}
