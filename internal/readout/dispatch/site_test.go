package dispatch

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	modelRate       = 20_000
	modelEventBytes = 120_000
	modelBuffer     = 2 * time.Second
	// wordDelay is how long the dispatcher's word takes to reach the readout, and loadEvery how often that answers.
	wordDelay, loadEvery = 30 * ms, 100 * ms
)

var charmPrescales = []float64{1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000}

// model closes the loop round a dispatcher: a beam, a readout with a ring and a spill, builders and a buffer.
// Speeds are in multiples of the beam, and sizes in seconds of it.
type model struct {
	*Dispatcher
	now time.Duration

	levels                int
	farm, readout, disk   float64
	spill                 float64
	lowLine               float64 // what the low-priority line costs an event that it examines, in whole events
	judging               float64 // the part of a builder's work that parking saves
	fill, fillIn, fillOut float64 // the buffer's, with a second's inflow at level 0, and outflow
	peakFill              float64

	all      []*Builder
	jobs     []*job
	gone     ids.Set // from the readout, by release or as dead time
	spilled  ids.Set
	files    []spillFile
	words    []ids.Set
	overflow bool

	built, dead, early, unjudged, dropped float64 // seconds of beam; dropped is of the low-priority stream
	deadRanges                            ids.Set
}

type spillFile struct {
	ids.Range
	events float64
}

type job struct {
	Order
	toFetch, toWork float64
	unjudged        int
	fetched, doneAt time.Duration
}

func newModel(builders, levels int, farm, spill float64) *model {
	m := &model{levels: levels, farm: farm, readout: 100, disk: 100, spill: spill, lowLine: 0.2}
	m.Dispatcher = New(Config{
		Timing: TimingFor(1, modelBuffer), Readouts: 1, EventBytes: modelEventBytes, SpillBytes: int64(spill * modelRate * modelEventBytes),
		Stamp: func(_, _ uint64) Stamp { return Stamp{Levels: m.levels, Until: math.MaxUint64} },
	})
	for range builders {
		m.all = append(m.all, m.Join("farm", 28<<20))
	}
	return m
}

func idAt(at time.Duration) uint64 { return uint64(max(at, 0)/ms) * modelRate / 1000 }

// eventCost is in whole events. A tenth is the first step's.
func (m *model) eventCost(a wire.Assign) float64 {
	if !a.Setting.Early {
		return 1
	}
	return 0.12 + m.lowLine/charmPrescales[a.Setting.Level]
}

func (m *model) run(d time.Duration) {
	for end := m.now + d; m.now < end; m.now += ms {
		var boundaries []uint64
		if m.now%time.Second == 0 {
			boundaries = []uint64{idAt(m.now)}
		}
		m.Mark(m.now, idAt(m.now), boundaries, false)
		m.serve(m.keep())
		for _, b := range m.all {
			m.work(b)
		}
		m.fill = max(0, m.fill-m.fillOut/1000)
		m.peakFill = max(m.peakFill, m.fill)
		var orders []Order
		if m.now%TickEvery == 0 {
			orders = m.Tick(m.now, nil)
			m.words = append(m.words, ids.Of(slices.Concat(m.Released(), m.GivenUp())...))
			if len(m.words) > int(wordDelay/TickEvery) {
				m.gone, m.words = m.words[0], m.words[1:]
			}
		}
		for _, o := range m.Assign(m.now, orders) {
			if events := float64(o.Range.Len()); !o.Cancel && !o.Dead {
				m.jobs = append(m.jobs, &job{Order: o, toFetch: events * m.eventCost(o.Assign), toWork: events * m.eventCost(o.Assign)})
			} else if o.Dead {
				m.jobs = append(m.jobs, &job{Order: o})
			}
		}
	}
}

// keep is the readout's buffer. It returns the events that it has processor left to send; spilling one costs half as much.
func (m *model) keep() float64 {
	budget := m.readout * modelRate / 1000
	m.spilled = m.spilled.Minus(m.gone)
	inMemory := m.gone.Missing(ids.Range{End: idAt(m.now)}).Minus(m.spilled)
	// The spill is in 16 files, and one is deleted only when all of it is gone.
	m.files = slices.DeleteFunc(m.files, func(f spillFile) bool { return !m.spilled.Overlaps(f.Range) })
	used := 0.0
	for _, f := range m.files {
		used += f.events
	}
	room := min(m.spill*modelRate-used, m.disk*modelRate/1000, budget)
	for _, r := range inMemory.Within(ids.Range{End: idAt(m.now - m.timing.Live)}) {
		r.End = r.First + min(r.Len(), uint64(max(room, 0)))
		if r.Empty() {
			break
		}
		if len(m.files) == 0 || m.files[len(m.files)-1].events >= m.spill*modelRate/16 {
			m.files = append(m.files, spillFile{Range: r})
		}
		file := &m.files[len(m.files)-1]
		file.End, file.events = r.End, file.events+float64(r.Len())
		m.spilled.Add(r)
		room, budget = room-float64(r.Len()), budget-float64(r.Len())/2
	}
	l := Load{Oldest: idAt(m.now), SpillFill: min(1, (used+1)/(m.spill*modelRate))}
	if len(inMemory) > 0 {
		l.Oldest = inMemory[0].First
		l.MemoryFill = float64(idAt(m.now)-l.Oldest) / float64(idAt(modelBuffer))
		l.Age = time.Duration(l.MemoryFill * float64(modelBuffer))
	}
	if m.overflow = m.overflow || l.MemoryFill > 1; m.now%loadEvery == 0 {
		m.Load(m.now, 0, l)
	}
	return budget
}

// serve shares the readout among the builders' oldest fetches. Reading the spill costs half as much again.
func (m *model) serve(budget float64) {
	var served []*job
	for _, j := range m.jobs {
		if j.toFetch > 0 && !slices.ContainsFunc(served, func(o *job) bool { return o.To == j.To }) {
			served = append(served, j)
		}
	}
	for i, j := range served {
		cost := 1.0
		if m.spilled.Overlaps(j.Range) {
			cost = 1.5
		}
		sent := min(j.toFetch, budget/float64(len(served)-i)/cost)
		j.toFetch, budget = j.toFetch-sent, budget-sent*cost
	}
}

func (m *model) work(b *Builder) {
	if m.farm == 0 {
		return
	}
	budget, report := m.farm*modelRate/1000/float64(len(m.all)), wire.Report{Credit: Depth}
	m.jobs = slices.DeleteFunc(m.jobs, func(j *job) bool {
		if j.To != b {
			return false
		}
		result, progress := wire.Result{Attempt: j.Attempt}, wire.Progress{Attempt: j.Attempt, Bytes: uint64(1e9 - 1e3*j.toFetch)}
		switch {
		case j.toFetch > 0 && m.gone.Overlaps(j.Range):
			result.Ending, result.Released, result.GivenUp = wire.Dropped, m.released.Within(j.Range), m.givenUp.Within(j.Range)
			report.Results = append(report.Results, result)
			return true
		case j.toFetch > 0:
			j.fetched += ms
		case j.toWork > 0:
			if j.ParkAfter == ms && j.unjudged == 0 {
				j.toWork, j.unjudged = j.toWork*(1-m.judging), int(j.Range.Len())
			}
			done := min(budget, j.toWork)
			j.toWork, budget, j.doneAt = j.toWork-done, budget-done, m.now+5*ms
			progress.Stage, progress.Judged = wire.Judging, uint64(m.now)
		case m.now < j.doneAt:
			progress.Stage, report.Credit = wire.Writing, report.Credit+1
		default:
			result.Bytes, result.Unjudged = modelEventBytes*int(j.Range.Len()), j.unjudged
			result.Judging = time.Duration(m.judging * float64(10*ms))
			result.Fetching, result.Waited = j.fetched+ms, j.fetched
			report.Results = append(report.Results, result)
			m.count(j)
			return true
		}
		report.Progress = append(report.Progress, progress)
		return false
	})
	report.BufferFill = min(m.fill, 1)
	m.Report(m.now, b, report)
}

// count takes a parcel. A fifth of what is parked is protected, and parking unjudged takes 30 times the room.
func (m *model) count(j *job) {
	seconds := float64(m.released.Missing(j.Range).Len()) / modelRate
	if j.Dead {
		m.dead += seconds
		m.deadRanges.Add(j.Range)
		return
	}
	kept := 1 / charmPrescales[j.Setting.Level]
	m.built, m.dropped, m.unjudged = m.built+seconds, m.dropped+seconds*(1-kept), m.unjudged+float64(j.unjudged)/modelRate
	if m.fill += seconds*m.fillIn*(0.2+0.8*kept) + 29*m.fillIn*float64(j.unjudged)/modelRate; j.Setting.Early {
		m.early += seconds
	}
}
