package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// spanBlocks bounds a poll during the run, so that the record grows with the run and not with its square.
const spanBlocks = 4

// A watcher polls and records. It passes no judgement.
type watcher struct {
	binary, where                         string
	run                                   int
	every, startWait, goneAfter, patience time.Duration

	file     *os.File
	writeErr error
	nodes    []record.Node
	frontier int // the blocks before it were read after they closed
}

// watch appends to the record until it has read the drained run whole, the cluster is gone or ctx ends.
func (w *watcher) watch(ctx context.Context, path string) (err error) {
	if w.file, err = os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.writeErr, w.file.Close()) }()
	err = readRecord(path, func(p poll) {
		if w.run == 0 && len(p.Runs) > 0 {
			w.run = p.Runs[0].Run
		}
	})
	if err != nil {
		return err
	}
	if err := w.awaitRun(ctx); err != nil {
		return err
	}
	slog.Info("watching", "run", w.run)
	var drained time.Time
	for answered := time.Now(); w.writeErr == nil && time.Since(answered) < w.goneAfter; {
		if runs := w.askRun(ctx).Runs; len(runs) > 0 {
			if runs[0].Drained && drained.IsZero() {
				drained = time.Now()
			}
			if drained.IsZero() {
				w.readSome(ctx)
			} else if w.readAll(ctx, time.Since(drained) > w.patience) {
				return nil
			}
			answered = time.Now()
		}
		if !w.pause(ctx) {
			break
		}
	}
	return nil
}

func (w *watcher) pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(w.every):
	}
	return ctx.Err() == nil
}

func (w *watcher) awaitRun(ctx context.Context) error {
	for deadline := time.Now().Add(w.startWait); ; {
		p := poll{Command: "site"}
		w.nodes = ask[record.Node](ctx, w, &p, "site", "check", "--nodes")
		if p.Nodes = w.nodes; !p.Failed {
			w.note(p)
			if p = w.askRun(ctx); len(p.Runs) > 0 {
				return nil
			}
		}
		if time.Now().After(deadline) || !w.pause(ctx) {
			return fmt.Errorf("no run began: %s", p.Stderr)
		}
	}
}

func (w *watcher) askRun(ctx context.Context) poll {
	p := poll{Command: "run"}
	runs := ask[run](ctx, w, &p, "run", "list")
	if w.run == 0 && !p.Failed {
		for _, r := range runs {
			w.run = max(w.run, r.Run)
		}
	}
	p.Runs = slices.DeleteFunc(runs, func(r run) bool { return r.Run != w.run })
	w.note(p)
	return p
}

// readSome reads the blocks from the oldest that was not yet read closed, and two drawn at random.
func (w *watcher) readSome(ctx context.Context) {
	blocks := w.askBlocks(ctx)
	w.note(blocks)
	n := len(blocks.Blocks)
	if blocks.Failed || n == 0 {
		return
	}
	if last := min(w.frontier+spanBlocks, n) - 1; w.frontier <= last {
		decisions, events := w.askSpan(ctx, w.frontier, last)
		w.note(decisions, events)
		for !decisions.Failed && !events.Failed && w.frontier <= last && blocks.Blocks[w.frontier].State != "open" {
			w.frontier++
		}
	}
	first := rand.IntN(n)
	w.note(w.askSpan(ctx, first, min(first+1, n-1)))
}

// readAll reads the whole run. The reading is final if it lacks no copy, or if repairs are overdue.
func (w *watcher) readAll(ctx context.Context, overdue bool) (final bool) {
	blocks := w.askBlocks(ctx)
	w.note(blocks)
	if blocks.Failed || len(blocks.Blocks) == 0 {
		return !blocks.Failed
	}
	decisions, events := w.askSpan(ctx, 0, len(blocks.Blocks)-1)
	lacksCopy := slices.ContainsFunc(events.Events, func(e event) bool { return e.Racks(w.nodes) < 2 })
	final = ctx.Err() == nil && (overdue || !decisions.Failed && !events.Failed && !lacksCopy)
	decisions.Final, events.Final = final, final
	w.note(decisions, events)
	return final
}

func (w *watcher) askBlocks(ctx context.Context) poll {
	p := poll{Command: "blocks"}
	p.Blocks = ask[record.Block](ctx, w, &p, "blocks", fmt.Sprint("--run=", w.run))
	return p
}

func (w *watcher) askSpan(ctx context.Context, first, last int) (decisions, events poll) {
	runFlag, blockFlag := fmt.Sprint("--run=", w.run), fmt.Sprintf("--block=%d-%d", first, last)
	decisions = poll{Command: "decisions", First: first, Last: last}
	decisions.Decisions = ask[decision](ctx, w, &decisions, "decisions", "--all", runFlag, blockFlag)
	events = poll{Command: "events", First: first, Last: last}
	events.Events = ask[event](ctx, w, &events, "events", runFlag, blockFlag)
	return decisions, events
}

func (w *watcher) note(polls ...poll) {
	for _, p := range polls {
		w.writeErr = errors.Join(w.writeErr, appendPoll(w.file, p))
	}
}

// ask runs a command, puts its time and fate in p, and gives the objects before the first that is malformed.
func ask[T any](ctx context.Context, w *watcher, p *poll, args ...string) (rows []T) {
	ctx, cancel := context.WithTimeout(ctx, w.patience)
	defer cancel()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, w.binary, append([]string{w.where, "--json"}, args...)...)
	cmd.Stderr, cmd.WaitDelay = &stderr, 5*time.Second
	p.At = time.Now()
	stdout, err := cmd.Output()
	for line := range bytes.Lines(stdout) {
		var row T
		if malformed := json.Unmarshal(line, &row); malformed != nil {
			err = errors.Join(err, malformed)
			break
		}
		rows = append(rows, row)
	}
	if p.Failed = err != nil; p.Failed {
		stderr.WriteString(err.Error())
	}
	p.Stderr = strings.TrimSpace(stderr.String())
	return rows
}
