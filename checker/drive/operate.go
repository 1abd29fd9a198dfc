package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// operate gives an operator's commands, whatever state the site is in.
func (s *session) operate(ctx context.Context, st step) error {
	switch st.do {
	case record.HoldStage2:
		s.order(ctx, "stage2", "hold")
		sleep(ctx, st.length)
		s.order(ctx, "stage2", "resume")
	case record.SwitchMenu:
		return s.changeMenu(ctx, 0)
	case record.MoveBacklog:
		return s.changeMenu(ctx, s.lastRun(s.newestRun()))
	case record.MaskBoard:
		s.masking.Lock() // so that each of the commands has something to do
		defer s.masking.Unlock()
		board := fmt.Sprint(sickBoard(s.Seed, s.newestRun().Beam))
		s.order(ctx, "board", "mask", board)
		s.repeat(ctx, "board", "mask", board)
		sleep(ctx, st.length)
		s.order(ctx, "board", "unmask", board)
	case record.NextRun:
		s.nextRun(ctx)
	case record.Scrub:
		s.insist(ctx, "scrub")
	case record.Recover:
		s.insist(ctx, "recover")
	case record.Retire:
		s.insist(ctx, "node", "retire", st.nodes[0].Name())
		s.insist(ctx, "node", "present", st.nodes[0].Name())
	case record.Free:
		return s.free(ctx, s.newestRun())
	}
	return nil
}

// attempt gives a command of two words once, and adds that to its order.
func (s *session) attempt(ctx context.Context, o *record.Order, args []string) ([]byte, error) {
	o.Verb, o.Args = args[0]+" "+args[1], args[2:]
	from := time.Now()
	stdout, stderr, err := s.kestrel(ctx, args...)
	o.Attempts = append(o.Attempts, record.Attempt{
		From: from, Until: time.Now(), Failed: err != nil, TimedOut: time.Since(from) >= s.Patience, Stderr: stderr,
	})
	return stdout, err
}

func (s *session) noteOrder(o record.Order) {
	s.note(func() { s.site.Orders = append(s.site.Orders, o) })
}

// order gives a command until it succeeds, and records every attempt. It also records the answer if that is a mask.
func (s *session) order(ctx context.Context, args ...string) bool {
	var o record.Order
	defer func() { s.noteOrder(o) }()
	return s.await(ctx, func() error {
		stdout, err := s.attempt(ctx, &o, args)
		if err != nil || args[0] != "board" {
			return err
		}
		mask := record.Mask{Given: o.Attempts[0].From}
		err = json.Unmarshal(stdout, &mask)
		s.note(func() { s.site.Masks = append(s.site.Masks, mask) })
		return err
	})
}

// repeat gives a command that has just succeeded once more. It may fail, since control may be down by now.
func (s *session) repeat(ctx context.Context, args ...string) {
	o := record.Order{Repeat: true}
	_, _ = s.attempt(ctx, &o, args)
	s.noteOrder(o)
}

// nextRun asks for a new run until it gets one, or the fill is being stopped. The stop does not wait for it.
func (s *session) nextRun(ctx context.Context) {
	s.labelling.Lock()
	defer s.labelling.Unlock()
	if s.stopped.Load() {
		return
	}
	r, o := s.newestRun(), record.Order{}
	s.await(ctx, func() error {
		stdout, err := s.attempt(ctx, &o, []string{"run", "next"})
		if err != nil && s.stopped.Load() {
			return nil
		} else if err != nil {
			return err
		}
		next := record.Next{Given: o.Attempts[0].From}
		err = json.Unmarshal(stdout, &next)
		s.note(func() { r.Nexts = append(r.Nexts, next) })
		return err
	})
	s.noteOrder(o)
}

func (s *session) stopRun(ctx context.Context) {
	s.stopped.Store(true)
	if s.order(ctx, "run", "stop") {
		s.repeat(ctx, "run", "stop")
	}
}

// changeMenu puts the next menu in force, or moves a run's backlog to it. Changes take turns, so the record has
// them in their true order.
func (s *session) changeMenu(ctx context.Context, moved uint32) error {
	s.switching.Lock()
	defer s.switching.Unlock()
	path, err := s.nextMenu(ctx, moved)
	if err != nil {
		return err
	}
	if moved == 0 {
		if s.order(ctx, "menu", "switch", path) {
			s.note(func() { s.site.Menus[len(s.site.Menus)-1].Done = time.Now() })
			s.repeat(ctx, "menu", "switch", path)
		}
		return nil
	}
	// A run that has drained meanwhile has no backlog, so a move may be refused for good.
	var o record.Order
	_, err = s.attempt(ctx, &o, []string{"stage2", "move", "--force", path, fmt.Sprint("--run=", moved)})
	s.noteOrder(o)
	s.note(func() {
		menu := &s.site.Menus[len(s.site.Menus)-1]
		if menu.Refused = o.Attempts[0].Refused(); err == nil {
			menu.Done = time.Now()
		}
	})
	return nil
}

// nextMenu writes a new menu's file, and records the menu with its version.
func (s *session) nextMenu(ctx context.Context, moved uint32) (path string, err error) {
	var menu beam.Menu
	if s.Summaries {
		menu.KeptFrom = beam.Beam{Boards: s.boards()}.SignalBoard() - 1
	}
	s.note(func() { menu.Number = len(s.site.Menus) })
	path = filepath.Join(s.Dir, fmt.Sprintf("menu-%d.yaml", menu.Number))
	if err := os.WriteFile(path, []byte(menu.Text()), 0o644); err != nil {
		return "", err
	}
	checked, err := ask[struct{ Version string }](ctx, s, "menu", "check", path)
	if err != nil {
		return "", err
	}
	s.note(func() {
		s.site.Menus = append(s.site.Menus, record.Menu{Menu: menu, Version: checked[0].Version, Moved: moved, Given: time.Now()})
	})
	return path, nil
}

// free transfers and frees the blocks of a fill's newest run as they complete, and then reads the copy.
func (s *session) free(ctx context.Context, r *run) error {
	tape, err := s.tape()
	if err != nil {
		return err
	}
	number := s.lastRun(r)
	args := []string{"transfer", fmt.Sprint("--run=", number), "--to", "file://" + tape, "--follow", "--free"}
	for following := true; following; {
		_, _, err := s.kestrel(ctx, args...)
		select {
		case <-s.drained:
			following = false
		default:
			following = err != nil && sleep(ctx, pollEvery)
		}
	}
	if !s.insist(ctx, args...) {
		return nil
	}
	folder := filepath.Join(tape, fmt.Sprint("run-", number))
	manifest, err := readTransfer(folder)
	s.note(func() { r.Transfer = manifest })
	if err != nil || !s.Probes {
		return err
	}
	return s.relist(ctx, r, folder, args)
}

// tape is the folder to which runs are transferred.
func (s *session) tape() (string, error) {
	return filepath.Abs(cmp.Or(s.Tape, filepath.Join(s.Dir, "tape")))
}

func readTransfer(folder string) (*record.Manifest, error) {
	var m record.Manifest
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	m.Unlisted, _ = filepath.Glob(filepath.Join(folder, "*.seg")) // it fails only on a malformed pattern
	for i, b := range m.Blocks {
		m.Unlisted = slices.DeleteFunc(m.Unlisted, func(path string) bool { return filepath.Base(path) == b.File })
		if data, err := os.ReadFile(filepath.Join(folder, b.File)); err == nil {
			m.Blocks[i].Found = beam.Sum(data)
		}
	}
	return &m, err
}
