package sitemodel

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// rowTime is the beam time that one row of a timeline covers.
const rowTime = 250 * time.Millisecond

// Outcome is what a fill came to. It covers the events that collided within the fill's length. The beam goes on until those
// are freed, so that the end of the fill relieves nothing.
type Outcome struct {
	// Events counts them. Of those, Shed were prescaled or partly built, Unjudged were parked unjudged, and Dead were given up or
	// overflowed. Unexamined is the low-priority stream's loss, in events that it did not examine.
	Events, Shed, Unjudged, Dead uint64
	Unexamined                   float64
	// ShedUntil is the beam time of the last event that was shed or dead.
	ShedUntil time.Duration
	// Overstay is the longest that slices were still shed after Starve had ended.
	Overstay time.Duration
	// Worst is the longest residence on any readout.
	Worst time.Duration
	// Wasted is the bytes that the readouts sent for attempts which did not count, as the time in which the beam brings as many.
	Wasted time.Duration
	// Takeovers counts how often a node took office under beam, and Retried the events that were given out again.
	Takeovers int
	Retried   uint64

	fill        Fill
	built, dead ids.Set
	residences  []stay // on the first readout
	rows        []row
}

// stay is the residence of the middle event of a range that was freed at once.
type stay struct {
	time   time.Duration
	events uint64
}

// row is what happened in one rowTime.
type row struct {
	worst                      time.Duration
	slices, level, last        int
	given, durable, shed, dead uint64 // events
	sentBytes                  float64
	finished                   int
	fetching, judging          time.Duration // of the finished attempts together
	notes                      []string
}

func newOutcome(f Fill) *Outcome { return &Outcome{fill: f} }

// due reports whether the fill must go on. It ends with a long residence if the site stops freeing events.
func (o *Outcome) due(w *world) bool {
	if w.beamTime() < o.fill.Length {
		return true
	}
	o.Events = w.beam.IDAt(int64(o.fill.Length))
	i := slices.IndexFunc(w.ports, func(p *port) bool { return p.oldest() < o.Events })
	if i >= 0 && w.beamTime() < o.fill.Length+2*readoutBuffer {
		return true
	} else if i >= 0 {
		o.Worst = max(o.Worst, w.ageOf(w.ports[i].oldest()))
	}
	o.Dead = o.dead.Len()
	return false
}

func (o *Outcome) row(w *world) *row {
	i := int(max(w.beamTime(), 0) / rowTime)
	o.rows = append(o.rows, make([]row, max(i+1-len(o.rows), 0))...)
	return &o.rows[i]
}

// counted is the part of a range that the outcome covers.
func (o *Outcome) counted(w *world, r ids.Range) ids.Range {
	return r.Clip(ids.Range{End: w.beam.IDAt(int64(o.fill.Length))})
}

func (w *world) note(format string, args ...any) {
	r := w.outcome.row(w)
	r.notes = append(r.notes, fmt.Sprintf("%.3f: ", w.beamTime().Seconds())+fmt.Sprintf(format, args...))
}

func (o *Outcome) tookOffice(h *hostNode) {
	if h.beamTime() > 0 {
		o.Takeovers++
		h.note("%s leads", h.node.Name())
	}
}

func (o *Outcome) given(a *attempt) {
	r := o.row(a.world)
	r.slices, r.given, r.level = r.slices+1, r.given+a.Range.Len(), max(r.level, a.Setting.Level)
	r.last, o.Overstay = max(r.last, a.Setting.FetchedLast.Len()), max(o.Overstay, a.overstay())
}

// sent takes a piece. Its bytes count as wasted until its attempt has won.
func (o *Outcome) sent(a *attempt, bytes float64) {
	o.row(a.world).sentBytes += bytes
	o.waste(a, bytes, a.Range)
}

// waste adds the share of some of an attempt's bytes that belongs to a part of its slice.
func (o *Outcome) waste(a *attempt, bytes float64, part ids.Range) {
	events := bytes / float64(a.EventBytes) * float64(o.counted(a.world, part).Len()) / a.events()
	o.Wasted += scaled(time.Second, events/a.Rate)
}

// durable takes a parcel that has reached two stores. The first for each event counts, whether a dispatcher hears of it or not.
func (o *Outcome) durable(a *attempt) {
	r := o.row(a.world)
	r.fetching, r.judging, r.finished = r.fetching+a.Result.Fetching, r.judging+a.Result.Judging, r.finished+1
	for _, fresh := range o.built.Missing(a.Range) {
		o.built.Add(fresh)
		if a.Dead {
			o.lose(a.world, fresh)
			continue
		}
		r.durable += fresh.Len()
		o.waste(a, -a.fetched, fresh)
		counted := o.counted(a.world, fresh)
		o.Unjudged += uint64(a.Result.Unjudged) * counted.Len() / a.Range.Len()
		if (a.Setting.AllowsPartly() || a.Setting.Level > 0) && !counted.Empty() {
			r.shed, o.Shed = r.shed+fresh.Len(), o.Shed+counted.Len()
			o.Unexamined += float64(counted.Len()) * (1 - 1/prescales[a.Setting.Level])
			o.ShedUntil = max(o.ShedUntil, time.Duration(a.beam.TimeOf(counted.End-1)))
		}
	}
}

func (o *Outcome) lose(w *world, lost ids.Range) {
	if lost = o.counted(w, lost); !lost.Empty() {
		o.row(w).dead += o.dead.Missing(lost).Len()
		o.dead.Add(lost)
		o.ShedUntil = max(o.ShedUntil, time.Duration(w.beam.TimeOf(lost.End-1)))
	}
}

func (o *Outcome) freed(p *port, freed ids.Range) {
	if freed = o.counted(p.world, freed); freed.Empty() {
		return
	}
	r, age := o.row(p.world), p.ageOf(freed.First)
	if r.worst, o.Worst = max(r.worst, age), max(o.Worst, age); p == p.ports[0] {
		o.residences = append(o.residences, stay{p.ageOf(freed.First + freed.Len()/2), freed.Len()})
	}
}

// Median is the residence of the median event.
func (o *Outcome) Median() time.Duration {
	slices.SortFunc(o.residences, func(a, b stay) int { return int(a.time - b.time) })
	var events uint64
	for _, r := range o.residences {
		if events += r.events; 2*events >= o.Events {
			return r.time
		}
	}
	return o.Worst
}

// Share is the part of the fill that some number of events is.
func (o *Outcome) Share(events uint64) float64 { return float64(events) / float64(o.Events) }

func (o *Outcome) String() string {
	return fmt.Sprintf("residence %d ms, at worst %d; shed %.1f%% until %.1f s, unexamined %.1f%%, unjudged %.1f%%, dead %.1f%%; wasted %d ms of beam; %d takeovers",
		o.Median().Milliseconds(), o.Worst.Milliseconds(), 100*o.Share(o.Shed), o.ShedUntil.Seconds(), 100*o.Unexamined/float64(o.Events),
		100*o.Share(o.Unjudged), 100*o.Share(o.Dead), o.Wasted.Milliseconds(), o.Takeovers)
}

// Timeline is a table of the fill's course. Its amounts are in percent of the beam at the full rate.
func (o *Outcome) Timeline() string {
	var text strings.Builder
	text.WriteString("  time  worst slices  fetch  judge  given   sent  built   shed   dead  level   last\n")
	full := o.fill.Rate * rowTime.Seconds() / 100
	for i, r := range o.rows {
		mean := func(sum time.Duration) int64 { return (sum / time.Duration(max(r.finished, 1))).Milliseconds() }
		fmt.Fprintf(&text, "%6.2f %6d %6d %6d %6d %6.0f %6.0f %6.0f %6.0f %6.0f %6d %6d  %s\n",
			(time.Duration(i) * rowTime).Seconds(), r.worst.Milliseconds(), r.slices, mean(r.fetching), mean(r.judging), float64(r.given)/full,
			r.sentBytes/float64(o.fill.EventBytes)/full, float64(r.durable)/full, float64(r.shed)/full, float64(r.dead)/full, r.level, r.last, strings.Join(r.notes, "; "))
	}
	return text.String()
}
