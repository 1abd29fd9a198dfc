package stagetwo

import (
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// strikes is the error of a task that needs another node's word on these events.
type strikes []api.EventRef

func (s strikes) Error() string {
	return fmt.Sprintf("%d events killed or hung a process of their own, the first being %d of run %d", len(s), s[0].ID, s[0].Run)
}

// hearing is a judge task under way. It remembers verdicts and no event's
// bytes: the few that are kept are read again to be written.
type hearing struct {
	*worker
	task     *api.Task
	input    input
	sheets   []parcel.Sheet
	menus    []*menu.Menu // for each sheet
	verdicts map[api.EventRef]judge.Judged
	boards   map[uint32]int // by run
	struck   strikes
}

func (w *worker) judge(ctx context.Context, task *api.Task, conveyor *judge.Pipeline) (api.Commit, error) {
	h, err := w.open(ctx, task)
	if err != nil {
		return api.Commit{}, err
	}
	// Suspects go first: if one must go to another node, no other work is wasted.
	suspects, others, err := h.docket(ctx)
	if err == nil {
		err = h.hear(ctx, conveyor, suspects, true)
	}
	if err == nil {
		err = h.hear(ctx, conveyor, others, false)
	}
	parked := slices.Clone(h.sheets)
	for i := 0; i < len(h.sheets) && err == nil; i++ {
		run := h.sheets[i].Run
		h.sheets[i], err = Decide(h.sheets[i], func(id uint64) parcel.Verdict { return h.verdicts[api.EventRef{Run: run, ID: id}].Verdict })
		h.sheets[i] = h.sheets[i].WithSamples(func(id uint64) int { return h.verdicts[api.EventRef{Run: run, ID: id}].Bytes })
	}
	if err != nil {
		return api.Commit{}, err
	}
	commit, err := w.write(ctx, task, segment.Result, h.sheets, []input{h.input})
	if err == nil {
		w.Metrics.Counter("stage2_events").Add(int64(len(h.verdicts)))
		for i := range parked {
			tally.StageTwo(w.Metrics, h.menus[i], &parked[i], &h.sheets[i])
		}
	}
	return commit, err
}

func (w *worker) open(ctx context.Context, task *api.Task) (*hearing, error) {
	source := task.Inputs[0]
	all, err := w.Stores.Sheets(ctx, source.Segment, source.Stores)
	if err != nil {
		return nil, err
	}
	sheets, err := Winning(all, source.Lost)
	return &hearing{
		worker: w, task: task, sheets: sheets, menus: make([]*menu.Menu, len(sheets)), verdicts: map[api.EventRef]judge.Judged{}, boards: map[uint32]int{},
		input: input{Source: source, held: heldBy(sheets), shadowed: shadowed(all, source.Lost)},
	}, err
}

// docket lists the events to judge, and fetches their menus.
func (h *hearing) docket(ctx context.Context) (suspects, others byRun, err error) {
	suspects, others = byRun{}, byRun{}
	for _, strike := range h.task.Strikes {
		suspects.add(strike.Run, ids.Of(ids.One(strike.ID)))
	}
	for i, s := range h.sheets {
		undecided := s.Select(func(v *parcel.Verdict) bool { return !v.Reason.Final() })
		if len(undecided) == 0 {
			continue
		}
		if h.menus[i], err = h.menu(ctx, s.Menu); err != nil {
			return nil, nil, err
		}
		suspects.add(s.Run, s.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Suspect }))
		others.add(s.Run, undecided)
	}
	for run := range suspects {
		suspects[run], others[run] = suspects[run].Intersect(others[run]), others[run].Minus(suspects[run])
	}
	return suspects, others, nil
}

// hear judges events, and fails with every strike so far if any does not convict.
func (h *hearing) hear(ctx context.Context, conveyor *judge.Pipeline, want byRun, suspect bool) error {
	err := conveyor.Judge(ctx, func(add func(judge.Case) error) error {
		return h.input.scan(ctx, h.Stores, want, func(run uint32, e parcel.Stored) error {
			i := slices.IndexFunc(h.sheets, func(s parcel.Sheet) bool {
				_, ok := s.Find(e.ID)
				return ok && s.Run == run
			})
			if h.boards[run] == 0 {
				h.boards[run] = h.sheets[i].Boards(e)
			}
			return add(judge.Case{Stored: e, Run: run, Menu: h.menus[i], Setting: h.sheets[i].Setting, Boards: h.boards[run], Suspect: suspect})
		})
	}, func(j judge.Judged) {
		event := api.EventRef{Run: j.Run, ID: j.First}
		if j.Fatal {
			h.struck = append(h.struck, event)
		}
		h.verdicts[event] = j
	})
	if err == nil && slices.ContainsFunc(h.struck, func(e api.EventRef) bool { return !h.task.Convicts(e, h.Node.Name()) }) {
		return h.struck
	}
	return err
}
