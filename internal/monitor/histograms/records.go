package histograms

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
)

const (
	// keyPrefix sorts after ledger.ColdPrefix.
	keyPrefix               = "~histograms/"
	sizesKey, referencesKey = keyPrefix + "runs", keyPrefix + "references"
)

func runKey(number ids.Run) string { return fmt.Sprint(keyPrefix, "run/", number) }

func pageKey(number ids.Run, page int) string { return fmt.Sprint(runKey(number), "/", page) }

// runRecord is a run as it is stored. At site version 3 it has the Histograms and their Counts. From then on those are in
// pages, and it has the Forms and Pages.
type runRecord struct {
	Histograms []described `json:"histograms"`
	// Counts is encoded as package histogram says.
	Counts []byte `json:"counts"`

	Forms map[histogram.ID]*form `json:"forms,omitempty"`
	// Pages has the length of each page's JSON.
	Pages   map[int]int             `json:"pages,omitempty"`
	Reach   map[string]uint64       `json:"reach,omitempty"`
	Reports map[string]reportNumber `json:"reports,omitempty"`
}

// described is a histogram without its counts, in a record of site version 3.
type described struct {
	Spec histogram.Spec `json:"spec"`
	// Given and Family are as in a form.
	Given  time.Time `json:"given,omitzero"`
	Family string    `json:"family,omitempty"`
}

// pageRecord is some of a run's histograms.
type pageRecord struct {
	Specs []histogram.Spec `json:"specs"`
	// Counts is encoded as package histogram says.
	Counts []byte `json:"counts"`
}

func encode(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err) // the records are plain data, and their numbers finite
	}
	return text
}

// These fail only for a wrong option.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(KeptBytes))
)

// read reports whether there is a sound record, whether or not it is compressed. A damaged one counts as none, since
// histograms can be done without.
func read[Record any](c Config, key string) (record Record, found bool, _ error) {
	text, err := c.Get(key)
	if err != nil || text == nil {
		return record, false, err
	}
	if !bytes.HasPrefix(text, []byte("{")) {
		text, err = decompressor.DecodeAll(text, nil)
	}
	if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		c.Log.Warn("a record of histograms is unreadable, and starts afresh", "key", key, "error", err)
		return *new(Record), false, nil
	}
	return record, true, nil
}

func runOf(number ids.Run, record runRecord) *run {
	r := &run{number: number, forms: map[histogram.ID]*form{}, pages: map[int]*page{}, reach: map[string]uint64{}, reports: map[string]reportNumber{}}
	maps.Copy(r.forms, record.Forms)
	maps.Copy(r.reach, record.Reach)
	maps.Copy(r.reports, record.Reports)
	for at, length := range record.Pages {
		r.pages[at], r.paged = &page{length: length, stored: true}, true
	}
	whole := map[histogram.ID]*merged{}
	for _, d := range record.Histograms {
		id := d.Spec.ID()
		whole[id] = r.place(id, &d.Spec)
		r.forms[id].Given, r.forms[id].Family = d.Given, d.Family
	}
	restoreCounts(whole, record.Counts)
	return r
}

func restoreCounts(to map[histogram.ID]*merged, encoded []byte) {
	entries, _ := histogram.Entries(encoded) // the quorum checks its records' sums
	for _, e := range entries {
		if h := to[e.ID]; h != nil {
			_ = h.sum.Add(e)
		}
	}
}

func (p *page) restore(record pageRecord) {
	p.histograms = map[histogram.ID]*merged{}
	for i := range record.Specs {
		p.add(record.Specs[i].ID(), &record.Specs[i])
	}
	restoreCounts(p.histograms, record.Counts)
}

// scratch is memory in which the histograms of a save are added up, one after another.
type scratch []uint64

func (s *scratch) encode(dst []byte, id histogram.ID, h *merged) []byte {
	*s = h.sum.Cells(*s)
	return histogram.Append(dst, id, h.sum.Events(), h.sum.Eligible(), *s)
}

// storeWhole puts the run among the changes in the form of site version 3. All its pages must be in memory.
func (r *run) storeWhole(c *Changes, cells *scratch) (size int) {
	record := runRecord{Reach: r.reach, Reports: r.reports}
	for _, id := range slices.Sorted(maps.Keys(r.forms)) {
		f := r.forms[id]
		h := r.pages[f.Page].histograms[id]
		record.Histograms = append(record.Histograms, described{h.spec, f.Given, f.Family})
		record.Counts = cells.encode(record.Counts, id, h)
	}
	c.Puts[runKey(r.number)] = encode(record)
	r.written = len(c.Puts[runKey(r.number)])
	return r.written
}

// storePages puts the run's record among the changes, with the pages that have changed. The run's size counts its pages
// uncompressed, since that is what it takes to read them.
func (r *run) storePages(c *Changes, cells *scratch) (size int) {
	put := func(key string, text []byte) {
		c.Puts[key] = compressor.EncodeAll(text, nil)
		r.written += len(c.Puts[key])
	}
	record := runRecord{Forms: r.forms, Pages: map[int]int{}, Reach: r.reach, Reports: r.reports}
	r.written = 0
	for at, p := range r.pages {
		if !p.stored {
			var contents pageRecord
			for _, id := range slices.Sorted(maps.Keys(p.histograms)) {
				h := p.histograms[id]
				contents.Specs, contents.Counts = append(contents.Specs, h.spec), cells.encode(contents.Counts, id, h)
			}
			text := encode(contents)
			put(pageKey(r.number, at), text)
			p.length, p.stored, p.saving = len(text), true, r.saving
		}
		record.Pages[at], size = p.length, size+p.length
	}
	put(runKey(r.number), encode(record))
	return size + len(c.Puts[runKey(r.number)])
}
