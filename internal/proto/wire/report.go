package wire

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// Stage is what an attempt is doing.
type Stage uint8

// The stages of an attempt. One that builds in two steps takes the first two twice.
const (
	Fetching Stage = iota
	Judging
	Writing
	Stages
)

// Progress is how far an attempt has got. Only a change of it shows that the attempt is moving.
type Progress struct {
	Attempt uint64
	Stage   Stage
	// Bytes counts what has been fetched, and Judged rises while stage one works for the slice.
	Bytes, Judged uint64
}

// Ending is how an attempt ended.
type Ending uint8

// The endings of an attempt.
const (
	Durable  Ending = iota // its parcel is synced on two racks
	Dropped                // the builder did not finish it
	TooLarge               // its events did not fit the builder's buffer
)

// Result ends an attempt. Every attempt gets exactly one, unless the connection breaks and no Handover lists it.
type Result struct {
	Attempt uint64
	Ending  Ending
	// Bytes is the size of the slice's events, as far as they were seen.
	Bytes int
	// ParkedBytes is the size of the events in its parcel.
	ParkedBytes int
	// ProtectedBytes is the room that the buffer needs, after any packing, for those of them that no prescale could have dropped.
	ProtectedBytes int
	// Fetching, Judging and Writing are how long those stages took.
	Fetching, Judging, Writing time.Duration
	// Packing is how long the builder took to make and copy the parcel. Writing leaves that out.
	Packing time.Duration
	// Busy is the attempt's part of the time in which its builder was fetching or judging.
	// Attempts that do so at the same moment share that moment equally.
	Busy time.Duration
	// JudgingCPU is the processor time that stage one took.
	JudgingCPU time.Duration
	// Slowest is the readout that answered last, and Waited is how much longer it took than the others.
	Slowest int
	Waited  time.Duration
	// LastShare is the share of the fragments of the boards that are fetched last which the attempt fetched.
	LastShare float64
	// Unjudged is how many events stage one did not reach.
	Unjudged int
	// Released and GivenUp are the events that a readout said were already released or given up.
	Released, GivenUp ids.Set
	// Incomplete and DeadTime are the events that the attempt's parcel records as such.
	Incomplete, DeadTime ids.Set
	// Masked means that the parcel's events were judged without some masked boards.
	Masked bool
	// Findings tells of the boards' health.
	Findings Findings
}

// LevelCost describes the work that is left when a prescale level acts early. Both shares are of level 0's work on whole events.
type LevelCost struct {
	// Examined is the share of events that the low-priority streams examine.
	Examined float64
	// Fetched is the share of the boards' bytes that the builder expects to fetch.
	Fetched float64
}

// MenuCosts lists the costs of a menu's prescale levels, from level 0. A menu with no lines has none.
type MenuCosts struct {
	Menu   string
	Levels []LevelCost
	// Start is the boards that are fetched for every event even at the top level.
	Start parcel.Set
}

// Rung is where a dispatcher stands on the overload ladder.
type Rung struct {
	Level int
	Early bool
	// FetchedLast is the boards of the slow readouts, as in a setting.
	FetchedLast parcel.Set
}

// Laggard is a readout that has kept a builder waiting since the builder's last report.
type Laggard struct {
	Readout int
	// Waited is the longest time for which a grant has gone without its whole answer.
	Waited time.Duration
	// Records is how much the readout has sent meanwhile, counted in its mean records of one event.
	Records float64
}

// MostLaggards bounds one report. If more readouts lag, they take turns to be reported.
const MostLaggards = 64

// recordParts is the number of parts in which a Laggard's record is counted on the wire.
const recordParts = 256

// Report is a builder's message to the dispatcher.
type Report struct {
	// Credit is how many attempts the builder will have open at once. It is
	// absolute, so that none can leak.
	Credit int
	// BufferFill is the builder's estimate of how full the buffer is, from 0 to 1.
	BufferFill float64
	// BufferBytes is its estimate of what the buffer can hold, counting one copy of each event, or 0 if it has none.
	// It comes only with results, or when the builder has just heard of the fill from the stores.
	BufferBytes int64
	// Busy is how long the builder has been fetching or judging since its last report.
	Busy time.Duration
	// Menus describes the menus of a Setup, in the report that answers it.
	Menus []MenuCosts
	// Recent comes with Menus. It is the rung of the builder's last slice, if that was given a moment ago by any dispatcher.
	Recent Rung
	// RecentLastShare comes with Recent. It is the LastShare of the builder's last slices, or 0 if that is not known.
	RecentLastShare float64
	// Progress has the open attempts, oldest first.
	Progress []Progress
	Laggards []Laggard
	Results  []Result
}

// Append frames the report onto dst.
func (r *Report) Append(dst []byte) []byte {
	return appendFrame(dst, KindReport, func(b []byte) []byte {
		b = appendNumbers(b, uint64(r.Credit), share(r.BufferFill), uint64(r.BufferBytes), uint64(r.Busy), uint64(r.Recent.Level), bit(r.Recent.Early))
		b = appendNumbers(appendText(b, string(r.Recent.FetchedLast)), share(r.RecentLastShare), uint64(len(r.Menus)))
		for _, m := range r.Menus {
			b = appendNumbers(appendText(appendText(b, m.Menu), string(m.Start)), uint64(len(m.Levels)))
			for _, l := range m.Levels {
				b = appendNumbers(b, share(l.Examined), share(l.Fetched))
			}
		}
		b = appendNumbers(b, uint64(len(r.Progress)))
		for _, p := range r.Progress {
			b = appendNumbers(b, p.Attempt, uint64(p.Stage), p.Bytes, p.Judged)
		}
		b = appendNumbers(b, uint64(len(r.Laggards)))
		for _, l := range r.Laggards {
			b = appendNumbers(b, uint64(l.Readout), uint64(l.Waited), uint64(l.Records*recordParts))
		}
		for _, e := range r.Results {
			b = appendNumbers(b, e.Attempt, uint64(e.Ending), uint64(e.Bytes), uint64(e.ParkedBytes), uint64(e.ProtectedBytes),
				uint64(e.Fetching), uint64(e.Judging), uint64(e.Writing), uint64(e.Packing), uint64(e.Busy), uint64(e.JudgingCPU),
				uint64(e.Slowest), uint64(e.Waited), share(e.LastShare), uint64(e.Unjudged), bit(e.Masked))
			b = e.DeadTime.Append(e.Incomplete.Append(e.GivenUp.Append(e.Released.Append(b))))
			b = e.Findings.append(b)
		}
		return b
	})
}

// DecodeReport reads a report's body.
func DecodeReport(body []byte) (Report, error) {
	f := fieldsOf(body)
	r := Report{Credit: f.count(), BufferFill: f.share(), BufferBytes: int64(f.UpTo(1<<63 - 1)), Busy: f.duration(), Recent: Rung{f.count(), f.flag(), parcel.SetOfBytes([]byte(f.text()))}}
	r.RecentLastShare = f.share()
	for range f.Length() {
		m := MenuCosts{Menu: f.text(), Start: parcel.SetOfBytes([]byte(f.text()))}
		for range f.Length() {
			m.Levels = append(m.Levels, LevelCost{Examined: f.share(), Fetched: f.share()})
		}
		r.Menus = append(r.Menus, m)
	}
	for range f.Length() {
		r.Progress = append(r.Progress, Progress{Attempt: f.Number(), Stage: Stage(f.UpTo(uint64(Writing))), Bytes: f.Number(), Judged: f.Number()})
	}
	for range f.Length() {
		r.Laggards = append(r.Laggards, Laggard{Readout: f.count(), Waited: f.duration(), Records: float64(f.Number()) / recordParts})
	}
	for len(f.Rest) > 0 && !f.Bad {
		r.Results = append(r.Results, Result{
			Attempt: f.Number(), Ending: Ending(f.UpTo(uint64(TooLarge))), Bytes: int(f.UpTo(1 << 40)), ParkedBytes: int(f.UpTo(1 << 40)), ProtectedBytes: int(f.UpTo(1 << 40)),
			Fetching: f.duration(), Judging: f.duration(), Writing: f.duration(), Packing: f.duration(), Busy: f.duration(), JudgingCPU: f.duration(),
			Slowest: f.count(), Waited: f.duration(), LastShare: f.share(), Unjudged: f.count(), Masked: f.flag(),
			Released: f.set(), GivenUp: f.set(), Incomplete: f.set(), DeadTime: f.set(), Findings: f.findings(),
		})
	}
	return r, f.err()
}
