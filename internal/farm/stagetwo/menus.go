package stagetwo

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/internal/util/telemetry"
)

// menus caches the menus that this node has met, and whether it can run each.
type menus struct {
	control Ledger
	metrics *telemetry.Set

	runnable *lru.Cache // of *menu.Menu, by version

	mu       sync.Mutex
	refusals map[string]string // by version: why the menu cannot be run, or "" if it can
	accepted int
}

// maxAnswers is how many accepted menus are remembered. It is many more than control asks about at once.
const maxAnswers = 256

// refusalError says that this program can never run a menu.
type refusalError struct{ version, reason string }

func (r refusalError) Error() string { return r.reason }

func (ms *menus) Get(ctx context.Context, version string) (*menu.Menu, error) {
	ms.mu.Lock()
	refusal, answered := ms.refusals[version]
	ms.mu.Unlock()
	if refusal != "" {
		return nil, refusalError{version, refusal}
	} else if m, ok := ms.runnable.Get(version); ok && answered && judge.Check(ctx, m.(*menu.Menu)) == nil { // a model file may have changed
		return m.(*menu.Menu), nil
	}
	stored, err := ms.control.Menu(ctx, version)
	if err != nil {
		return nil, err
	}
	m, err := menu.ParseStored(version, stored.Text)
	if err == nil {
		if err = judge.Check(ctx, m); err != nil && !errors.As(err, new(menu.ChangedError)) {
			return nil, err
		}
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if err != nil {
		slog.Error("this program cannot run a menu", "menu", version, "error", err)
		ms.metrics.Gauge(telemetry.Labelled(model.MenuRefused, version)).Set(1)
		ms.refusals[version] = err.Error()
		return nil, refusalError{version, err.Error()}
	}
	if ms.accepted++; ms.accepted%maxAnswers == 0 { // control asks again about those that still matter
		maps.DeleteFunc(ms.refusals, func(_, refusal string) bool { return refusal == "" })
	}
	ms.runnable.Add(version, m)
	ms.refusals[version] = ""
	return m, nil
}

func (ms *menus) answers() map[string]string {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return maps.Clone(ms.refusals)
}

// Refused lists the versions that this node cannot run.
func (ms *menus) Refused() (versions []string) {
	for version, refusal := range ms.answers() {
		if refusal != "" {
			versions = append(versions, version)
		}
	}
	return versions
}

// answerControl tries each menu that control asks about, until ctx ends.
func (ms *menus) answerControl(ctx context.Context, node string) {
	for ctx.Err() == nil {
		asked, err := ms.control.TryMenus(ctx, nodeapi.MenuAnswers{Node: node, Program: program.ID(), Refusals: ms.answers()})
		for i := 0; i < len(asked) && err == nil; i++ {
			if _, err = ms.Get(ctx, asked[i]); errors.As(err, new(refusalError)) {
				err = nil
			}
		}
		if err != nil {
			pace.Sleep(ctx, time.Second)
		}
	}
}
