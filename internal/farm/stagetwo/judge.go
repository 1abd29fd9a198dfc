package stagetwo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/program"
)

// crashesError ends a task in which these events crashed a judging process, or made an algorithm panic.
// Another node must confirm them before they count.
type crashesError []nodeapi.EventRef

func (c crashesError) Error() string {
	return fmt.Sprintf("a second node must confirm the failures on %d events, the first being %d of run %d", len(c), c[0].ID, c[0].Fill)
}

// judging is a judge task under way. It keeps verdicts and summaries but not events' bytes, so the few events whose
// fragments are kept are read again to be written.
type judging struct {
	*Runner
	task     *nodeapi.Task
	input    input
	sheets   []parcel.Sheet
	menus    []*menu.Menu     // for each sheet that has events to judge
	boards   map[ids.Fill]int // by run
	verdicts map[nodeapi.EventRef]judge.Judged
	stash    stash // has the verdicts' summaries
	crashes  crashesError
	alone    byFill       // the suspects that have killed or held up a process
	recheck  *judge.Case  // an event for the Rechecker, until it has its verdict
	left     map[int]bool // the sheets that the task's terms leave undecided, or whose menus this node cannot run
}

// judgeAll reads the events and has them judged. It counts the time in which the reading waits for the workers.
func (j *judging) judgeAll(ctx context.Context, undecided byFill) error {
	waited, since := j.Metrics.Counter(model.StageTwoWaitedUs), time.Now()
	count := func() { waited.Add(time.Since(since).Microseconds()) }
	defer count() // for the last events
	return j.Judge(ctx, func(add func(judge.Case) error) error {
		defer func() { since = time.Now() }()
		return j.produce(ctx, undecided, func(c judge.Case) error {
			since = time.Now()
			defer count()
			return add(c)
		})
	}, j.consume)
}

func (r *Runner) judge(ctx context.Context, task *nodeapi.Task) (nodeapi.Commit, error) {
	j := &judging{Runner: r, task: task, boards: map[ids.Fill]int{}, verdicts: map[nodeapi.EventRef]judge.Judged{}, stash: stash{dir: r.Dir}}
	defer j.stash.close()
	undecided, err := j.open(ctx)
	if err != nil {
		return nodeapi.Commit{}, err
	}
	for _, set := range undecided {
		r.events.Add(set.Len())
	}
	r.enter(model.Judging)
	if err := cmp.Or(j.judgeAll(ctx, undecided), j.stash.failure()); err != nil {
		return nodeapi.Commit{}, err
	}
	if !task.ConfirmsAll(j.crashes, r.Node.Name()) {
		return nodeapi.Commit{}, j.crashes
	}
	decided, err := j.decide()
	if err != nil {
		return nodeapi.Commit{}, err
	}
	var kept tally.Bytes
	r.count = func() {
		kept.Report(r.Metrics)
		for i := range decided {
			r.Metrics.Counter("stage2_events").Add(int64(j.sheets[i].Undecided().Intersect(undecided[j.sheets[i].Fill]).Len()))
			tally.StageTwo(r.Metrics, j.menus[i], &j.sheets[i], &decided[i])
			reportDisputes(r.Metrics, j.sheets[i].Builder, &decided[i])
		}
	}
	r.enter(model.Writing)
	id, stores, err := r.Stores.Put(ctx, segment.Result, task.Lease, func(add func(*parcel.Parcel) error) error {
		w := sheetWriter{Runner: r}
		kept = tally.Bytes{} // an earlier call's stores have failed
		for i := range decided {
			w.add = func(p *parcel.Parcel) error {
				kept.Add(j.menus[i], &j.sheets[i], p, j.boards[p.Sheet.Fill])
				return add(p)
			}
			if err := w.write(&decided[i], j.resultFetcher(ctx, &decided[i], j.menus[i])); err != nil {
				return err
			}
		}
		return nil
	})
	commit := commitOf(task, decided, id, stores)
	if len(task.Terms) > 0 {
		commit.Decided = []model.Part{}
		for i, s := range decided {
			if newly := j.sheets[i].Undecided().Minus(s.Undecided()); len(newly) > 0 {
				commit.Decided = appendPart(commit.Decided, s.Fill, s.Block, ids.Of(newly.Span()))
			}
		}
	}
	return commit, err
}

// open reads the task's sheets and their menus, and lists the events to judge.
func (j *judging) open(ctx context.Context) (undecided byFill, err error) {
	source := j.task.Inputs[0]
	all, err := j.Stores.Sheets(ctx, source.Segment, source.Stores)
	if err != nil {
		return nil, err
	}
	if j.sheets, err = sheetsToJudge(j.task, all); err != nil {
		return nil, err
	}
	firstLeft, err := j.applyTerms()
	if err != nil {
		return nil, err
	}
	j.input = input{Source: source, held: heldBy(j.sheets), shadowed: shadowed(all, source.Lost)}
	undecided, j.menus, j.alone, j.left = byFill{}, make([]*menu.Menu, len(j.sheets)), byFill{}, map[int]bool{}
	for i := 0; j.task.Suspects && i < len(all); i++ { // a panic harms no other event, so it needs no process of its own
		j.alone.add(all[i].Fill, all[i].Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Suspect && v.Failed.Empty() }))
	}
	var refusal error
	for i, s := range j.sheets {
		waiting := s.Undecided()
		if j.left[i] = i >= firstLeft; j.left[i] || len(waiting) == 0 {
			continue
		}
		if j.menus[i], err = j.Menus.Get(ctx, s.Menu); j.task.Partial && errors.As(err, new(judge.CannotRunError)) {
			j.left[i], refusal = true, err
			continue
		} else if err != nil {
			return nil, err
		}
		if _, lacks := j.menus[i].LacksPayload(); lacks {
			return nil, unforeseenError{j.menus[i].BaseVersion()}
		}
		if !j.task.Suspects { // suspects wait for a task of their own
			waiting = waiting.Minus(s.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Suspect }))
		}
		undecided.add(s.Fill, waiting)
	}
	if refusal != nil && !slices.ContainsFunc(j.menus, func(m *menu.Menu) bool { return m != nil }) {
		return nil, refusal
	}
	return undecided, nil
}

func (j *judging) produce(ctx context.Context, undecided byFill, add func(judge.Case) error) error {
	return j.scan(ctx, &j.input, undecided, func(fill ids.Fill, e parcel.Stored) error {
		i := slices.IndexFunc(j.sheets, func(s parcel.Sheet) bool {
			_, ok := s.Find(e.ID)
			return ok && s.Fill == fill
		})
		if j.boards[fill] == 0 {
			j.boards[fill] = j.sheets[i].Boards(e)
		}
		c := judge.Case{Stored: j.sheets[i].AsBuilt(e), Fill: fill, Menu: j.menus[i], Setting: j.sheets[i].Setting, Boards: j.boards[fill], Suspect: j.alone[fill].Has(e.ID)}
		c.Block = j.sheets[i].Block
		if j.recheck == nil && !j.task.Suspects && j.Rechecker.Wants(2, c.Menu) {
			j.recheck = new(c)
			j.recheck.Data = slices.Clone(c.Data)
		}
		if c.Menu.KeepsSummaries() {
			c.KeepSummary = j.stash.keeper(nodeapi.EventRef{Fill: fill, ID: e.ID})
		}
		return cmp.Or(add(c), j.stash.failure())
	})
}

// consume takes a verdict. This node's machine may be to blame for a panic, as for a crash, so the event is set aside
// as a suspect until two nodes agree. Its verdict meanwhile names the lines that failed.
func (j *judging) consume(judged judge.Judged) {
	event := nodeapi.EventRef{Fill: judged.Fill, ID: judged.First}
	j.judged.Add(1)
	if c := j.recheck; c != nil && c.Fill == event.Fill && c.ID == event.ID {
		j.Rechecker.Offer(2, *c, judged.Outcome)
		j.recheck = nil
	}
	if judged.Panicked && !j.task.Suspects {
		judged.Outcome = parcel.Outcome{Reason: parcel.Suspect, Failed: judged.Failed}
	} else if judged.Panicked || judged.Fatal {
		j.crashes = append(j.crashes, event)
	}
	j.verdicts[event] = judged
}

func (j *judging) decide() (decided []parcel.Sheet, err error) {
	for i, s := range j.sheets {
		if j.left[i] {
			decided = append(decided, s)
			continue
		}
		of := func(id uint64) judge.Judged { return j.verdicts[nodeapi.EventRef{Fill: s.Fill, ID: id}] }
		if len(s.Undecided()) > 0 {
			s.JudgedBy(program.ID())
		}
		checked := func(id uint64) parcel.Verdict {
			parked, _ := s.Find(id)
			v := of(id).Verdict
			v.Outcome = crossCheck(j.menus[i], parked.Outcome, v.Outcome, j.task.Suspects)
			return v
		}
		if s, err = decide(s, j.siteVersion(), checked); err != nil {
			return nil, err
		}
		decided = append(decided, s.WithSamples(func(id uint64) int { return of(id).Bytes }))
	}
	return decided, nil
}
