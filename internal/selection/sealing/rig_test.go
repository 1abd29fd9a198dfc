package sealing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/internal/util/telemetry"
)

type toy = menutest.Event

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, sandbox.ErrUnsupported) || errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
}

// compile makes a folder with a variant of testdata/toy.c.
func compile(t *testing.T, flags ...string) (folder string) {
	t.Helper()
	_, err := sandbox.Command(t.Context(), sandbox.Access{}, "")
	must(t, err)
	folder = t.TempDir()
	cc := exec.CommandContext(t.Context(), "cc", append(flags, "-Wall", "-Wextra", "-Werror", "-I../../../include", "-o", folder+"/toy", "testdata/toy.c")...)
	cc.Stderr = t.Output()
	must(t, cc.Run())
	return folder
}

// rig is a site's releases, and a farm node's pool.
type rig struct {
	t       *testing.T
	arena   *engine.Arena
	pool    *judge.Pool
	metrics *telemetry.Set

	mu     sync.Mutex
	sealed map[string]*release.Sealed // by name and by hash
	copies map[*release.Copy]bool     // those in use
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, metrics: telemetry.NewSet(), sealed: map[string]*release.Sealed{}, copies: map[*release.Copy]bool{}}
	t.TempDir() // so that the copies outlive the pool
	var err error
	r.arena, err = engine.NewArena(1 << 20)
	must(t, err)
	r.pool, err = judge.NewPool(judge.PoolConfig{Arena: r.arena, Host: engine.NewHost(r), Workers: 2, Quiet: true, Metrics: r.metrics})
	must(t, err)
	t.Cleanup(func() {
		if err := errors.Join(r.pool.Close(), r.arena.Close()); err != nil {
			t.Error(err)
		}
	})
	return r
}

func (r *rig) put(name, folder string) {
	r.t.Helper()
	s, err := Folder(r.t.Context(), folder, Options{Boards: menutest.Boards})
	must(r.t, err)
	r.keep(name, s)
}

func (r *rig) keep(name string, s *release.Sealed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sealed[name], r.sealed[string(s.Hash())] = s, s
}

func (r *rig) Fetch(ctx context.Context, hash release.Hash) (*release.Copy, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, folder := r.sealed[string(hash)], filepath.Join(r.t.TempDir(), "copy")
	if s == nil {
		return nil, fmt.Errorf("there is no release %q", hash)
	}
	if err := s.Unpack(ctx, folder, s.Open); err != nil {
		return nil, err
	}
	c, err := release.OpenCopy(folder, s.Contents)
	if err == nil {
		r.copies[c] = true
		c.Done = func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.copies, c)
		}
	}
	return c, err
}

func (r *rig) find(name string) (release.Hash, *release.Manifest, error) {
	c, err := r.Fetch(r.t.Context(), release.Hash(name))
	if err != nil {
		return "", nil, err
	}
	c.Done()
	return c.Hash(), c.Manifest, nil
}

// menu returns a menu as a node reads it, without the releases.
func (r *rig) menu(text string) *menu.Menu {
	r.t.Helper()
	m, err := menu.Chooser{Find: r.find, Program: func() (string, error) { return "program", nil }}.Parse("menu", []byte(text))
	must(r.t, err)
	m, err = menu.ParseStored(m.Version, m.Text)
	must(r.t, err)
	return m
}

func (r *rig) load(m *menu.Menu, events ...toy) judge.Batch {
	b, at := judge.Batch{Menu: m, Fill: 1, Boards: menutest.Boards, Full: true}, 4*menutest.Boards*len(events)
	for id, e := range events {
		end := at + copy(r.arena.Bytes[at:], e.Bytes(1, uint64(id)))
		event.Index(r.arena.Bytes, at, end, 1, uint64(id), 0, r.arena.Offsets(4*menutest.Boards*id, menutest.Boards))
		b.IDs, at = append(b.IDs, uint64(id)), end
	}
	return b
}

func (r *rig) judge(b judge.Batch) ([]parcel.Outcome, error) {
	out := make([]parcel.Outcome, len(b.IDs))
	_, err := r.pool.Judge(r.t.Context(), b, out)
	return out, err
}

// decide judges one event with one particle.
func (r *rig) decide(m *menu.Menu, pt float64) parcel.Reason {
	r.t.Helper()
	out, err := r.judge(r.load(m, toy{Pt: []float64{pt}}))
	must(r.t, err)
	return out[0].Reason
}
