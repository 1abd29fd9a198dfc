package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

// operator starts and stops the runs, and reads their blocks for the checker.
// It has one call in flight, so its commands keep their order.
type operator struct {
	*process
	commands []command
	started  uint32
	given    uint64 // commands so far
	done     uint64 // the last that a leader has run
}

type command func(l *ledger.Ledger, now time.Time) error

// survey is all that a reader can learn from control at one moment.
type survey struct {
	runs    []api.RunInfo
	blocks  []api.Block
	awaited []string // stores
	storage api.Storage
}

func startOperator(p *process) {
	o := &operator{process: p}
	p.operator = o
	for _, menu := range menus {
		o.command("menu put", func(l *ledger.Ledger, now time.Time) error { l.PutMenu("sim", menu, now); return nil })
	}
	o.startRun(p.beam)
	o.next()
}

func (o *operator) command(what string, c command) {
	o.given++
	number := o.given
	o.commands = append(o.commands, func(l *ledger.Ledger, now time.Time) error {
		if number < o.done {
			return nil // a repeat that was long on its way
		}
		o.done = number
		o.logf("orders %s", what)
		return c(l, now)
	})
}

func (o *operator) startRun(length time.Duration) {
	o.started++
	number := o.started
	request := api.StartRun{Token: strconv.Itoa(int(number)), Menu: pick(o.world, menus...).Version, Rate: o.rate, Block: o.block}
	o.command("run start", func(l *ledger.Ledger, now time.Time) error {
		_, err := l.StartRun("sim", request, nil, now)
		return err
	})
	o.after(api.StartLead+length, func() {
		o.command("run stop", func(l *ledger.Ledger, now time.Time) error {
			_, err := l.StopRun("sim", number, now)
			return err
		})
	})
}

func (o *operator) setStanding(m *machine, standing api.Standing) {
	o.command(m.node.Name()+" "+string(standing), func(l *ledger.Ledger, now time.Time) error {
		// The ledger may refuse, as it does for the last readout.
		_ = l.SetStanding("sim", api.SetStanding{Node: m.node.Name(), Standing: standing}, now)
		return nil
	})
}

func (o *operator) next() {
	if len(o.commands) == 0 {
		ask(o.process, takeSurvey, o.review)
		return
	}
	c := o.commands[0]
	o.commands = o.commands[1:]
	ask(o.process, func(l *ledger.Ledger, now time.Time) (api.None, error) { return api.None{}, c(l, now) }, func(_ api.None, err error) {
		if err != nil {
			o.failf("a command is refused: %v", err)
		}
		o.next()
	})
}

func takeSurvey(l *ledger.Ledger, now time.Time) (survey, error) {
	status := l.Status(now)
	s := survey{runs: l.Runs(), awaited: status.Backlog.Awaited, storage: status.Storage}
	for _, run := range s.runs {
		page, err := l.Blocks(api.BlockQuery{Run: run.Number, Sources: true})
		if err != nil {
			return s, err
		}
		s.blocks = append(s.blocks, page.Blocks...)
	}
	return s, nil
}

func (o *operator) review(s survey, err error) {
	if err != nil {
		o.failf("the blocks cannot be listed: %v", err)
		return
	}
	if o.checker.surveyed(s); s.storage.Unchecked > 0 {
		o.seen["check of filed archives"]++
	}
	o.writeOff(s.awaited)
	if len(s.runs) == int(o.started) && len(s.runs) < o.runs && s.runs[o.started-1].Ended {
		o.startRun(time.Second)
	}
	unfinished := o.unfinished(s)
	switch {
	case unfinished == "" && o.now > o.calmAt:
		o.checker.finish(s)
		if o.finished = o.seen["faults after the drain"] > 0; !o.finished {
			o.drawAftermath()
		}
	case o.now > o.calmAt+healWithin:
		o.failf("no progress: %v after the last fault, %s", healWithin, unfinished)
	}
	o.after(o.between(100*time.Millisecond, 400*time.Millisecond), o.next)
}

// writeOff answers the alarm about awaited stores, for those that are really gone.
func (o *operator) writeOff(awaited []string) {
	for _, m := range o.stores {
		if slices.Contains(awaited, m.node.Name()) {
			if o.seen["store awaited"]++; m.destroyed {
				o.seen["store written off"]++
				o.setStanding(m, api.Absent)
			}
		}
	}
}

// unfinished says what is left to do, if anything.
func (o *operator) unfinished(s survey) string {
	if i := slices.IndexFunc(s.blocks, func(b api.Block) bool { return b.State == api.Open }); i >= 0 {
		return fmt.Sprintf("block %d of run %d is open", s.blocks[i].Block, s.blocks[i].Run)
	}
	if len(s.runs) < o.runs || !s.runs[o.runs-1].Drained {
		return "a run has not ended"
	}
	return o.checker.untidy(s)
}
