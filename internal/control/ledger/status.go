package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// rateBlocks is how many closed blocks the rates of the streams are taken over.
const rateBlocks = 5

// Status fills in the parts of a status that come from the ledger.
func (l *Ledger) Status(now time.Time) api.Status {
	status := api.Status{
		Time: now, Menu: l.head.Menu, MenuName: l.menu(l.head.Menu).Name, Level: l.head.Level, MaxLevel: l.topLevel(),
		Backlog: l.backlog(now), Storage: l.storage(),
	}
	status.Buffer, _ = l.buffer()
	if r := l.newest(); r != nil {
		status.Run = new(l.info(r))
		status.DeadTimeEvents = r.Totals.DeadTime
		if !status.Run.Drained {
			status.Rates = l.streamRates(r)
		}
	}
	return status
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (l *Ledger) Trouble() Trouble { return l.tasks.trouble }

// buffer adds up the stores that take writes, and reports whether all have told
// their room.
func (l *Ledger) buffer() (b api.Buffer, complete bool) {
	complete = true
	for _, st := range l.stores {
		if st.takesWrites() {
			complete = complete && st.begun
			b.Bytes += st.room.BufferBytes
			b.UsedBytes += st.room.UsedBytes
		}
	}
	if b.Bytes <= 0 {
		return b, false
	}
	b.Fill, b.FillPerS = min(float64(b.UsedBytes)/float64(b.Bytes), 1), l.governor.FillPerS()
	if b.FillPerS > 0 {
		b.FullInS = (1 - b.Fill) / b.FillPerS
	} else if b.FillPerS < 0 {
		b.EmptyInS = b.Fill / -b.FillPerS
	}
	return b, complete
}

func (l *Ledger) backlog(now time.Time) api.Backlog {
	b := api.Backlog{Held: l.head.Held, Offers: len(l.offers), Segments: l.unjudged, Leases: len(l.tasks.leases), Awaited: l.awaited()}
	for _, r := range l.runs {
		if open := r.count() - r.complete - r.damaged; open > 0 {
			b.OpenBlocks += open
			ended := r.Start.Add(time.Duration(r.firstOpen+1) * r.Block)
			b.OldestOpenS = max(b.OldestOpenS, now.Sub(ended).Seconds())
		}
	}
	return b
}

func (l *Ledger) storage() api.Storage {
	s := api.Storage{
		Segments: len(l.segments) - len(l.offers), Gone: len(l.gone), Chores: l.repairs.count[surplus],
		Unreachable: l.repairs.count[unreachable], ScrubAsked: l.head.Scrub, Scrubbed: l.head.Scrub,
	}
	for _, n := range l.repairs.count[leaving:] {
		s.UnderReplicated += n
	}
	// An offer waits for its second copy as a matter of course. It is a chore.
	for offer := range l.offers {
		s.Chores++
		if offer.danger >= leaving {
			s.UnderReplicated--
		}
		if offer.danger == unreachable {
			s.Unreachable--
			s.Chores--
		}
	}
	for _, st := range l.stores {
		if !st.live {
			continue
		}
		s.Scrubbed = min(s.Scrubbed, st.Scrubbed)
		s.Chores += len(st.doomed) + len(st.copying)
		if !st.inventoried {
			s.Chores++
		}
	}
	l.countFiled(&s)
	return s
}

// streamRates is what the last blocks that closed in turn saved and dropped.
func (l *Ledger) streamRates(r *run) api.Rates {
	closed := r.firstOpen - r.filed.end().Block
	blocks := r.blocks[closed-min(closed, rateBlocks) : closed]
	seconds := float64(len(blocks)) * r.Block.Seconds()
	if seconds <= 0 {
		return api.Rates{}
	}
	var totals api.Totals
	for _, b := range blocks {
		l.count(&totals, b)
	}
	rates := api.Rates{Saved: float64(totals.Saved) / seconds, Streams: map[string]float64{}, Prescaled: map[string]float64{}}
	for _, name := range l.menu(l.head.Menu).Streams {
		rates.Streams[name] = 0
	}
	for name, n := range totals.Streams {
		rates.Streams[name] = float64(n) / seconds
	}
	for name, n := range totals.Prescaled {
		rates.Prescaled[name] = float64(n) / seconds
	}
	return rates
}
