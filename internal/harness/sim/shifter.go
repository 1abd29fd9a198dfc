package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// This file has the shifter, who gives the commands that must cost no event. Unlike the operator's, they
// answer no fault and wait for nothing: several may be under way at once, and each is given up after a while.

// shifterName is who the ledger records for these commands.
const shifterName = "shifter"

var shifterCommands = []fault{
	{"command: run next", func(w *world, _ time.Duration) { w.orderNextRun() }},
	{"command: run stop", func(w *world, _ time.Duration) { w.orderStop() }},
	{"command: menu switch", func(w *world, _ time.Duration) { w.orderMenu(pick(w, w.menus...).Version) }},
	{"command: stage2 move", func(w *world, _ time.Duration) { w.orderMove(ids.Run(w.random.IntN(3)), pick(w, w.menus...).Version) }},
	{"command: board mask and unmask", func(w *world, lasts time.Duration) {
		board := pick(w, w.cards...).board
		w.orderBoard(board, true)
		w.after(lasts, func() { w.orderBoard(board, false) })
	}},
}

// drawCommands plans some commands, often just as a fault begins or ends. They are
// drawn apart from all else, so that the schedule's twin has the same faults without them.
func (w *world) drawCommands() {
	defer w.drawFrom(rand.New(rand.NewPCG(w.seed, commandStream)))()
	edges, kinds := w.faultEdges, []fault{pick(w, shifterCommands...), pick(w, shifterCommands...)}
	for range w.random.IntN(pick(w, 3, 8)) {
		at := w.between(time.Second, w.beam+2*time.Second)
		if len(edges) > 0 && w.oneIn(2) {
			at = max(pick(w, edges...)+w.between(-time.Second, time.Second/2), time.Second)
		}
		command := pick(w, kinds...)
		if w.withoutCommands {
			command = fault{"no command", func(*world, time.Duration) {}}
		}
		w.plan(command, at, w.between(10*time.Millisecond, longestFault/2))
	}
}

// shift gives a command, and repeats it while control is not ready, for as long as the shifter has patience.
func (w *world) shift(what string, c command) {
	o, giveUp, over := w.operator, w.now+pick(w, time.Second, 5*time.Second), false
	if w.seen["commands"]++; w.calmAt < giveUp {
		w.calmAt = giveUp
	}
	var try func()
	try = func() {
		askDurably(o.process, func(l *ledger.Ledger, now time.Time) (rpc.None, error) {
			if over || w.now > giveUp {
				return rpc.None{}, nil // control drops a request whose caller has gone
			}
			w.logf("shifter orders %s", what)
			defer func() { w.checker.ordered(l.Orders()) }()
			return rpc.None{}, c(l, now)
		}, func(_ rpc.None, err error) {
			switch {
			case errors.Is(err, rpc.ErrNotReady):
				w.seen["unconfirmed command"]++
				o.after(500*time.Millisecond, try)
			case err == nil || errors.Is(err, rpc.ErrConflict) || errors.Is(err, rpc.ErrNotFound):
				over = true
			default:
				w.failf("%s is refused: %v", what, err)
			}
		})
	}
	o.after(0, try)
}

func (w *world) orderNextRun() {
	request := userapi.StartRun{Token: fmt.Sprint(shifterName, w.random.Uint64()), Next: true}
	given := w.now
	w.shift("run next", func(l *ledger.Ledger, now time.Time) error {
		if err := l.AwaitClock(now); err != nil {
			return err
		}
		run, err := l.StartRun(shifterName, request, nil, now)
		if err == nil {
			w.checker.notPast(fmt.Sprintf("run %d", run.Number), run.Start, given)
		}
		return err
	})
}

func (w *world) orderStop() {
	w.shift("run stop", func(l *ledger.Ledger, now time.Time) error {
		_, err := l.StopRun(shifterName, 0, now)
		return err
	})
}

func (w *world) orderMenu(version string) {
	w.shift("menu "+version, w.menuCommand(shifterName, version))
}

func (w *world) orderBoard(board int, masked bool) {
	w.shift(fmt.Sprintf("board %d masked: %v", board, masked), w.maskCommand(shifterName, board, masked))
}

// orderMove has a run's backlog under a menu decided under the one that differs from it only in stage two.
func (w *world) orderMove(run ids.Run, from string) {
	to := movedMenu(from)
	w.shift(fmt.Sprintf("move of run %d to %s", run, to), func(l *ledger.Ledger, now time.Time) error {
		number, _, err := l.BacklogMenus(run)
		if err == nil {
			w.checker.moves[move{number, to}] = true
			l.MoveBacklog(shifterName, number, []string{from}, to, now)
		}
		return err
	})
}

func menuSchedules(l *ledger.Ledger) (changes []model.MenuChange) {
	for _, fill := range l.Orders().Open {
		changes = append(changes, fill.Menus...)
	}
	return changes
}

func (w *world) menuCommand(who, version string) command {
	return func(l *ledger.Ledger, now time.Time) error {
		if err := l.AwaitClock(now); err != nil {
			return err
		}
		before := l.HistoryLen()
		version := l.WithNewestPayloads(version, now)
		inForce := slices.ContainsFunc(l.Menus(), func(m model.Menu) bool { return m.InForce && m.Version == conditions.Base(version) }) && l.Orders().Menu == version
		was := menuSchedules(l)
		_, err := l.SwitchMenu(who, version, now)
		withheld := len(was) > 0 && was[len(was)-1].Menu != version       // the earlier switch was not yet safe on the stores
		if inForce && !withheld && !slices.Equal(was, menuSchedules(l)) { // such a switch can only end a move
			w.failf("a switch to menu %s, which is in force, turned the schedule %v into %v", version, was, menuSchedules(l))
		} else if !inForce && l.HistoryLen() > before {
			w.checker.menuOrdered(l.Orders())
		}
		return err
	}
}

func (w *world) maskCommand(who string, board int, masked bool) command {
	w.seen["mask by "+who]++
	return func(l *ledger.Ledger, now time.Time) error {
		if err := l.AwaitFront(now); err != nil {
			return err
		}
		before := l.HistoryLen()
		_, err := l.MaskBoards(who, userapi.MaskBoards{Boards: []int{board}, Masked: masked}, len(w.cards), now)
		if l.HistoryLen() > before {
			w.checker.maskOrdered(l.Orders())
		}
		return err
	}
}
