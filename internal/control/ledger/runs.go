package ledger

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

type run struct {
	runRecord
	front front
	// claimed is every ID that some segment has won. It is kept forever, since a
	// parcel can turn up at any time, and is one range once the run has drained.
	claimed ids.Set
	log     claimLog
	// Each block whose range is known is either in a volume or in blocks.
	volumes []*volume // in order
	blocks  map[uint64]*block
	reach   map[uint64]uint64 // for the others: where their claimed IDs end
	open    map[uint64]*work  // by block, whether its range is known or not

	// asked is when the stores were asked for all that they hold, so that the run or a
	// block could end, and heard means that they have given it.
	asked uint64
	heard bool

	// These follow from volumes and blocks.
	cuts              uint64
	ids               ids.Range
	firstOpen         uint64
	complete, damaged uint64
	closedSum
	recountDue bool // an archive was destroyed or has returned since
}

type runRecord struct {
	api.Run
	Token     string       `json:"token"`
	StartedBy string       `json:"started_by"`
	Absent    []int        `json:"absent,omitempty"`
	Schedule  api.Schedule `json:"schedule,omitzero"`
	// Moves has the menu that decides the events parked under another.
	Moves map[string]string `json:"moves,omitempty"`
	ending
	unconfirmed
}

func (l *Ledger) addRun(record runRecord) *run {
	r := &run{runRecord: record, blocks: map[uint64]*block{}, reach: map[uint64]uint64{}, open: map[uint64]*work{}}
	l.runs = append(l.runs, r)
	return r
}

// run returns the run with this number, or nil.
func (l *Ledger) run(number uint32) *run {
	if number == 0 || int(number) > len(l.runs) {
		return nil
	}
	return l.runs[number-1]
}

func (l *Ledger) newest() *run { return l.run(uint32(len(l.runs))) }

func (l *Ledger) findRun(number uint32) (*run, error) {
	l.restOnAnnouncements(int(number) > len(l.announcedRuns()))
	if r := l.run(number); r != nil {
		return r, nil
	}
	if l.restOnCheck(); len(l.runs) == 0 {
		return nil, api.ErrNotFound.With("there has been no run yet")
	}
	return nil, api.ErrNotFound.With("there is no run %d; the newest is %d", number, len(l.runs))
}

// StartRun starts a run whose Rate and Block the caller has filled in. notReady
// is why the nodes cannot start one, if they cannot; it does not keep a repeated
// request from getting the run that it started.
func (l *Ledger) StartRun(who string, request api.StartRun, notReady error, now time.Time) (api.Run, error) {
	l.now = now
	defer l.restOnAnnouncements(true)
	for _, r := range l.runs {
		if r.Token == request.Token && r.Token != "" {
			return r.Run, nil
		}
	}
	if err := l.checkStart(request); err != nil {
		return api.Run{}, err
	}
	if _, err := l.Menu(request.Menu); err != nil {
		return api.Run{}, err
	}
	if notReady != nil {
		return api.Run{}, notReady
	}
	if l.mirror.stalled(now) || l.mirror.Stale != "" {
		return api.Run{}, errUnmirrored
	}
	menu, err := l.SwitchMenu(who, request.Menu, now)
	if err != nil {
		return api.Run{}, err
	}
	started := l.newRun(who, request)
	started.Number, started.Menu = uint32(len(l.runs))+1, menu.Version
	r := l.addRun(runRecord{Token: request.Token, StartedBy: who, Run: started, Schedule: l.firstSchedule()})
	l.noteAbsent(r)
	l.announce(uint64(r.Number))
	l.record(who, "run start", fmt.Sprintf("run %d with menu %s", r.Number, menu.Version))
	l.reviseOrders()
	return r.Run, nil
}

// startLead grows for the largest sites, whose heartbeats are up to 2 s apart.
func (l *Ledger) startLead() time.Duration {
	return api.StartLead + time.Duration(min(max(len(l.members)-1000, 0), 1000))*time.Millisecond
}

// noteAbsent adds the readouts that are absent now to the run's record.
func (l *Ledger) noteAbsent(r *run) {
	absent := slices.Concat(r.Absent, l.indexes(site.Readout, false))
	slices.Sort(absent)
	r.Absent = slices.Compact(absent)
	l.saveRun(r)
}

// StopRun asks a run, or with 0 the newest, to end.
func (l *Ledger) StopRun(who string, number uint32, now time.Time) (api.Run, error) {
	l.now = now
	if number == 0 {
		number = uint32(len(l.runs))
	}
	r, err := l.findRun(number)
	if err != nil {
		return api.Run{}, err
	}
	if !r.Stop && !r.Ended {
		r.Stop = true
		l.saveRun(r)
		l.record(who, "run stop", fmt.Sprintf("run %d", number))
		l.reviseOrders()
	}
	return r.Run, nil
}

// count is the number of blocks whose range is known.
func (r *run) count() uint64 { return r.cuts }

// include takes note of blocks whose range has become known.
func (r *run) include(blocks, span ids.Range) {
	if blocks.First == 0 {
		r.ids.First = span.First
	}
	if blocks.End > r.cuts {
		r.cuts, r.ids.End = blocks.End, span.End
	}
}

func (r *run) findVolume(number uint64) (at int, found bool) {
	at = sort.Search(len(r.volumes), func(i int) bool { return r.volumes[i].Blocks.End > number })
	return at, at < len(r.volumes) && r.volumes[at].Blocks.Has(number)
}

// volumeOf returns the volume that a block is filed in, or nil.
func (r *run) volumeOf(number uint64) *volume {
	if at, found := r.findVolume(number); found {
		return r.volumes[at]
	}
	return nil
}

// block returns one that is not filed.
func (r *run) block(number uint64) *block { return r.blocks[number] }

func (l *Ledger) hasBlock(k blockKey) bool {
	r := l.run(k.run())
	return r != nil && k.block() < r.count()
}

// closedWhole reports whether every ID of a closed block got a decision.
func (r *run) closedWhole(number uint64) bool {
	if v := r.volumeOf(number); v != nil {
		return !v.Damaged.Has(number)
	}
	return r.blocks[number] != nil && r.blocks[number].whole()
}

func (r *run) drained() bool { return r.final() && r.firstOpen == r.count() }

// span is the IDs of the blocks whose range is known.
func (r *run) span() ids.Range { return r.ids }

// allClaimed reports whether no segment can win anything, whatever it holds.
func (l *Ledger) allClaimed() bool {
	return !slices.ContainsFunc(l.runs, func(r *run) bool { return !r.final() || !r.claimed.Covers(r.span()) })
}

// Runs lists every run, oldest first.
func (l *Ledger) Runs() []api.RunInfo {
	l.restOnCheck()
	runs := l.runs
	if l.restOnAnnouncements(false); l.mirror.stalled(l.now) {
		runs = l.announcedRuns()
	}
	list := make([]api.RunInfo, len(runs))
	for i, r := range runs {
		seq, _ := l.mirror.unsafe(r.Number)
		l.restOn(seq, false)
		list[i] = l.info(r)
	}
	return list
}

func (l *Ledger) info(r *run) api.RunInfo {
	if r.recountDue {
		l.recount(r)
	}
	info := api.RunInfo{
		Run: r.Run, StartedBy: r.StartedBy, IDs: r.span(), Absent: r.Absent, Masks: r.Schedule.Masks,
		Blocks: r.count(), Complete: r.complete, Damaged: r.damaged,
		Drained: r.drained(), LastClosed: r.LastClosed, Totals: r.Totals,
	}
	info.Ended, info.Totals = r.final(), api.Totals{}
	info.Totals.Merge(r.Totals) // a copy, maps included
	for s := range l.gone {
		if s.id.Kind == segment.Archive && len(s.IDs) == 0 && s.Blocks[0].run() == r.Number && r.closedWhole(s.Blocks[0].block()) {
			info.Complete--
			info.Damaged++
		}
	}
	return info
}
