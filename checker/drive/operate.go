package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// operate gives an operator's commands, whatever state the site is in.
func (s *session) operate(ctx context.Context, st step) error {
	switch st.do {
	case record.HoldStage2:
		s.insist(ctx, "stage2", "hold")
		sleep(ctx, st.length)
		s.insist(ctx, "stage2", "resume")
	case record.SwitchMenu:
		return s.changeMenu(ctx, 0)
	case record.MoveBacklog:
		return s.changeMenu(ctx, s.newestRun().Beam.Run)
	case record.MaskBoard:
		board := fmt.Sprint(sickBoard(s.Seed, s.newestRun().Beam))
		s.command(ctx, "board", "mask", board)
		sleep(ctx, st.length)
		s.command(ctx, "board", "unmask", board)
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

// command insists on a command, and records its answer if that is a mask.
func (s *session) command(ctx context.Context, args ...string) {
	if args[0] != "board" {
		s.insist(ctx, args...)
		return
	}
	s.await(ctx, func() error {
		masks, err := ask[record.Mask](ctx, s, args...)
		s.note(func() { s.site.Masks = append(s.site.Masks, masks...) })
		return err
	})
}

func (s *session) nextRun(ctx context.Context) {
	s.running.Lock()
	defer s.running.Unlock()
	if s.stopped {
		return
	}
	s.await(ctx, func() error {
		runs, err := ask[record.Run](ctx, s, "run", "next")
		if err == nil {
			s.runOf(runs[0].Run, runs[0].Start)
		}
		return err
	})
}

func (s *session) stopRun(ctx context.Context) {
	s.running.Lock()
	defer s.running.Unlock()
	s.stopped = true
	s.insist(ctx, "run", "stop")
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
		s.insist(ctx, "menu", "switch", path)
	} else if _, _, err := s.kestrel(ctx, "stage2", "move", path, fmt.Sprint("--run=", moved)); err != nil {
		s.Log.Info("not moved", "err", err) // a run that has drained meanwhile has no backlog, so this is no breach
		return nil
	}
	s.note(func() { s.site.Menus[len(s.site.Menus)-1].Done = time.Now() })
	return nil
}

// nextMenu writes a new menu's file, and records the menu with its version.
func (s *session) nextMenu(ctx context.Context, moved uint32) (path string, err error) {
	var menu beam.Menu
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

// free transfers and frees a run's blocks as they complete, and then reads the copy.
func (s *session) free(ctx context.Context, r *run) error {
	tape, err := filepath.Abs(filepath.Join(s.Dir, "tape"))
	if err != nil {
		return err
	}
	args := []string{"transfer", r.flag(), "--to", "file://" + tape, "--follow", "--free"}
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
	manifest, err := readTransfer(filepath.Join(tape, fmt.Sprint("run-", r.Beam.Run)))
	s.note(func() { r.Transfer = manifest })
	return err
}

func readTransfer(folder string) (*record.Manifest, error) {
	var m record.Manifest
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	for i, b := range m.Blocks {
		if data, err := os.ReadFile(filepath.Join(folder, b.File)); err == nil {
			m.Blocks[i].Found = beam.Sum(data)
		}
	}
	return &m, err
}
