package judge

// This file has a lane's part in filling histograms.

import (
	"log/slog"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// gatheredWork is the [menu.Entries.Work] after which a lane adds up its entries, and looks at its budget again.
	gatheredWork = 1 << 16
	// asideQueue is how many events may wait for the histograms that are filled aside. Half the places are kept for lines' events,
	// which may be rare.
	asideQueue = 16
	// largeEvent is the size above which an event is copied only if no other waits.
	largeEvent = 1 << 20
)

// filling is the entries that a lane has made, and has not yet added to the node's counts.
type filling struct {
	place    // its filler is nil while the lane fills nothing
	events   []filledEvent
	entries  menu.Entries
	eligible []uint32
	spent    bool // the stage is beyond its budget, so its events are only counted as eligible
}

// beginFilling comes before a lane judges its next events.
func (l *lane) beginFilling() {
	j, h, f := l.job, l.config.Histograms, &l.filling
	if f.filler = nil; j.repeated {
		return
	}
	if filler, stage := h.fillerOf(j.Menu), 1+j.countedStage(); filler != nil && filler.Fills(stage) {
		f.place, f.spent = place{filler: filler, menu: j.Menu.BaseVersion(), stage: stage, fill: j.Fill, block: j.Block, stream: j.stream}, !h.mayFill(stage)
	}
}

// fill makes the entries of the event that the lane's evaluator has just judged.
func (l *lane) fill(e *entry) {
	j, h, f := l.job, l.config.Histograms, &l.filling
	if e.result.outcome.Reason == parcel.Unjudged || e.result.stages < f.stage { // the first is to be judged again, whole
		return
	}
	if block := j.blockOf(e.index); block != f.block || f.entries.Work+len(f.eligible) > gatheredWork {
		l.endFilling()
		f.block, f.spent = block, !h.mayFill(f.stage)
	}
	defer f.endEvent(j.IDs[e.index])
	if f.eligible = f.filler.AppendEligible(f.eligible, f.stage, l.evaluator); f.spent {
		return
	}
	f.filler.Append(&f.entries, f.stage, l.evaluator)
	// While events are built in two steps, those that are whole are no fair sample.
	if waiting := len(h.next); waiting < asideQueue && !j.Partly {
		e.result.aside = f.filler.Aside(&f.entries, f.stage, l.evaluator, waiting < asideQueue/2 && !j.Setting.AllowsPartly())
		e.result.asidePlace = f.place
	}
}

// endEvent notes which of the entries are the last event's, if any are.
func (f *filling) endEvent(id uint64) {
	var last filledEvent
	if len(f.events) > 0 {
		last = f.events[len(f.events)-1]
	}
	if len(f.eligible) > last.eligible || len(f.entries.Places) > last.entries {
		f.events = append(f.events, filledEvent{id, len(f.eligible), len(f.entries.Places)})
	}
}

func (l *lane) endFilling() {
	if f := &l.filling; f.entries.Work+len(f.events) > 0 {
		l.config.Histograms.addEvents(f.place, f.events, f.eligible, f.entries.Places)
		l.config.Histograms.charge(f.stage, f.entries.Work)
		f.entries, f.eligible, f.events = menu.Entries{Places: f.entries.Places[:0]}, f.eligible[:0], f.events[:0]
	}
}

// offerAside copies one of the job's events for the histograms that want it. The job's caller must not have left.
func (l *lane) offerAside(i int, wanted menu.Aside, to place) {
	j, h, arena := l.job, l.config.Histograms, l.config.Arena
	if waiting := len(h.next); waiting >= asideQueue || waiting >= asideQueue/2 && !wanted.OfLine() {
		return
	}
	e := event.Event{Data: arena.Bytes, Offsets: arena.Offsets(j.offsetsAt(i), j.Boards)}
	size := e.Size()
	if size > largeEvent && len(h.next) > 0 || size > event.MaxEventBytes {
		return
	}
	var room []byte
	var reuse chan []byte
	if size <= largeEvent {
		select {
		case room = <-h.copies:
		default:
		}
		reuse = h.copies
	}
	id := j.IDs[i]
	h.offer(sideCase{reuse: reuse, Case: Case{
		Stored: parcel.Stored{ID: id, Data: e.AppendTo(slices.Grow(room[:0], size))}, Fill: j.Fill, Boards: j.Boards, Setting: j.Setting,
		Menu: to.filler.Watch.Menu.WithPayloads(j.Menu.Payloads),
		Examine: func(ev *menu.Evaluator) {
			entries := wanted.Entries(ev)
			h.charge(to.stage, entries.Work)
			if h.add(to, id, nil, entries.Places); !ev.Waiting() && ev.Failure() != nil {
				h.failures.Do(func() {
					slog.Warn("a histogram's algorithm fails on the side, so its events are skipped", "cause", ev.Failure())
				})
			}
		},
	}})
}
