package drive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// apply waits for a step's time, applies it, undoes it and records it.
func (s *session) apply(ctx context.Context, st step) error {
	if !sleep(ctx, time.Until(s.start.Add(st.at))) {
		return nil
	}
	fault := record.Fault{Do: st.do, From: time.Now()}
	for _, n := range st.nodes {
		fault.Nodes = append(fault.Nodes, n.Name())
	}
	s.Log.Info("fault", "at", st.at, "do", st.do, "nodes", fault.Nodes, "for", st.length, "lasting", st.lasting)
	var index int
	s.note(func(r *record.Record) { index, r.Faults = len(r.Faults), append(r.Faults, fault) })
	defer s.note(func(r *record.Record) { r.Faults[index].Until = time.Now() })

	switch st.do {
	case record.Pause:
		s.cluster.signal(st.nodes, syscall.SIGSTOP)
		sleep(ctx, st.length)
		s.cluster.signal(st.nodes, syscall.SIGCONT)
	case record.Kill:
		s.cluster.kill(st.nodes)
		sleep(ctx, st.length)
		return s.cluster.startAll(st.nodes)
	case record.Wipe:
		s.cluster.kill(st.nodes)
		sleep(ctx, st.length)
		return errors.Join(s.cluster.wipe(st.nodes), s.cluster.startAll(st.nodes))
	case record.Absent:
		return s.absence(ctx, st)
	case record.Unplug:
		select {
		case s.feeders[st.nodes[0].Index].unplug <- struct{}{}:
		default:
		}
	case record.HoldStage2:
		s.insist(ctx, "stage2", "hold")
		sleep(ctx, st.length)
		s.insist(ctx, "stage2", "resume")
	case record.SwitchMenu:
		return s.switchMenu(ctx)
	}
	return nil
}

func (s *session) absence(ctx context.Context, st step) error {
	s.cluster.kill(st.nodes)
	sleep(ctx, st.length/2)
	s.insist(ctx, "node", "absent", st.nodes[0].Name())
	if st.lasting {
		select {
		case <-s.drained:
		case <-ctx.Done():
		}
	} else {
		sleep(ctx, st.length/2)
	}
	err := s.cluster.startAll(st.nodes)
	s.insist(ctx, "node", "present", st.nodes[0].Name())
	return err
}

// switchMenu puts the next menu in force. Switches take turns, so the record has them in their true order.
func (s *session) switchMenu(ctx context.Context) error {
	s.switching.Lock()
	defer s.switching.Unlock()
	path, err := s.nextMenu(ctx)
	if err == nil {
		s.insist(ctx, "menu", "switch", path)
	}
	return err
}

// nextMenu writes a new menu's file, and records the menu with its version.
func (s *session) nextMenu(ctx context.Context) (path string, err error) {
	var menu beam.Menu
	s.note(func(r *record.Record) { menu.Number = len(r.Menus) })
	path = filepath.Join(s.Dir, fmt.Sprintf("menu-%d.yaml", menu.Number))
	if err := os.WriteFile(path, []byte(menu.Text()), 0o644); err != nil {
		return "", err
	}
	checked, err := ask[struct{ Version string }](ctx, s, "menu", "check", path)
	if err != nil {
		return "", err
	}
	s.note(func(r *record.Record) {
		r.Menus = append(r.Menus, record.Menu{Menu: menu, Version: checked[0].Version})
	})
	return path, nil
}
