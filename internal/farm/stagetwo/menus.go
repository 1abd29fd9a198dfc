package stagetwo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// refusalTime is how long a node refuses a menu before it tries again. A failed fetch or set-up may not recur.
	refusalTime = 30 * time.Second
	// changedCopyTime takes its place if only the node's copy of a release has been changed, since the node replaces that.
	changedCopyTime = time.Second
	// answerWait is how long a node waits for a set-up before it calls control again, with no answer yet.
	answerWait = time.Second
)

// Preparer sets a menu's algorithms up ahead of its events, as a [judge.Pool] does.
type Preparer interface {
	Prepare(ctx context.Context, m *menu.Menu, boards int) error
	Want(versions []string)
}

// menus caches the menus that this node has met, and remembers those that it cannot run.
type menus struct {
	control      Ledger
	metrics      *telemetry.Set
	boards       int
	stages       []Preparer
	parsed       *lru.Cache // of *menu.Menu, by version
	withPayloads *lru.Cache // likewise, for the versions that have payloads; each shares the memory of its stored menu

	mu       sync.Mutex
	refusals map[string]refusal // by version; an expired one stays until the menu has run
}

type refusal struct {
	judge.CannotRunError
	until time.Time
}

func newMenus(config Config, stages ...Preparer) *menus {
	return &menus{
		control: config.Control, metrics: config.Metrics, boards: config.Boards, stages: stages,
		parsed: lru.New(menu.CachedMenus), withPayloads: lru.New(2 * menu.CachedMenus), refusals: map[string]refusal{},
	}
}

func (ms *menus) Get(ctx context.Context, version string) (*menu.Menu, error) {
	ms.mu.Lock()
	last, refused := ms.refusals[version]
	ms.mu.Unlock()
	if time.Now().Before(last.until) {
		return nil, last.CannotRunError
	}
	m, err := ms.parse(ctx, version)
	if err == nil && refused { // take no more of its events until it is known to run
		if err = ms.setUp(ctx, m); errors.Is(err, context.DeadlineExceeded) {
			return nil, last.CannotRunError
		}
	}
	if cannot, ok := errors.AsType[judge.CannotRunError](err); ok {
		ms.Refuse(cannot)
	}
	return m, err
}

func (ms *menus) parse(ctx context.Context, version string) (*menu.Menu, error) {
	if version != conditions.Base(version) {
		return ms.addPayloads(ctx, version)
	}
	if m, ok := ms.parsed.Get(version); ok {
		return m.(*menu.Menu), nil
	}
	stored, err := ms.control.Menu(ctx, version)
	if err != nil {
		return nil, err
	}
	m, err := menu.ParseStored(version, stored.Text)
	if err != nil {
		return nil, judge.CannotRunError{Menu: version, Cause: err}
	}
	ms.parsed.Add(version, m)
	return m, nil
}

// takeAddedFingerprints reads a menu again if the copy here lacks fingerprints, since control adds those under the same version.
func (ms *menus) takeAddedFingerprints(ctx context.Context, version string) error {
	cached, _ := ms.parsed.Get(version)
	held, _ := cached.(*menu.Menu)
	if held == nil || len(held.Unfingerprinted()) == 0 {
		return nil
	}
	stored, err := ms.control.Menu(ctx, version)
	if err != nil || slices.Equal(stored.Text, held.Text) {
		return err
	}
	m, err := menu.ParseStored(version, stored.Text)
	if err == nil {
		ms.parsed.Add(version, m)
	}
	return err
}

// addPayloads makes a version that has payloads from its stored menu. Control need not send the menu's text again.
func (ms *menus) addPayloads(ctx context.Context, version string) (*menu.Menu, error) {
	if m, ok := ms.withPayloads.Get(version); ok {
		return m.(*menu.Menu), nil
	}
	stored, err := ms.parse(ctx, conditions.Base(version))
	if cannot, ok := errors.AsType[judge.CannotRunError](err); ok {
		return nil, judge.CannotRunError{Menu: version, Cause: cannot.Cause}
	} else if err != nil {
		return nil, err
	}
	payloads, err := ms.control.PayloadsOf(ctx, version)
	if err != nil {
		return nil, err
	}
	m := stored.WithPayloads(payloads)
	if m.Version != version {
		return nil, fmt.Errorf("control gives the payloads of version %s for version %s", m.Version, version)
	}
	ms.withPayloads.Add(version, m)
	return m, nil
}

// setUp has both stages set a menu up. It gives up after answerWait, and the set-up then goes on.
func (ms *menus) setUp(ctx context.Context, m *menu.Menu) error {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	var both errgroup.Group
	stages := ms.stages
	if len(m.Payloads[1]) > 0 { // stage one never judges under such a version
		stages = stages[len(stages)-1:]
	}
	for _, stage := range stages {
		both.Go(func() error { return stage.Prepare(ctx, m, ms.boards) })
	}
	if err := both.Wait(); err != nil {
		return err
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if _, refused := ms.refusals[m.Version]; refused {
		delete(ms.refusals, m.Version)
		ms.metrics.Gauge(telemetry.Labelled(model.MenuRefused, m.Version)).Set(0)
	}
	return nil
}

func (ms *menus) Refuse(err judge.CannotRunError) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	slog.Error("this node cannot run a menu", "menu", err.Menu, "error", err)
	ms.metrics.Gauge(telemetry.Labelled(model.MenuRefused, err.Menu)).Set(1)
	lasts := refusalTime
	if errors.Is(err, release.ErrChanged) {
		lasts = changedCopyTime
	}
	ms.refusals[err.Menu] = refusal{err, time.Now().Add(lasts)}
}

// reasons says why this node refuses each menu that it does.
func (ms *menus) reasons() map[string]string {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	reasons := map[string]string{}
	for version, r := range ms.refusals {
		if time.Now().Before(r.until) {
			reasons[version] = r.Error()
		}
	}
	return reasons
}

func (ms *menus) Refused() []string { return slices.Sorted(maps.Keys(ms.reasons())) }

// answerControl sets up each menu that control asks about, until ctx ends. The node says that it can run a menu only in
// the calls that directly follow a question. So control keeps asking about the menus that it wants, which keeps those set
// up, and it never holds an answer about a menu that the node has since put away.
func (ms *menus) answerControl(ctx context.Context, node string) {
	var asked []string
	for ctx.Err() == nil {
		answers, err := ms.try(ctx, asked)
		var callErr error
		asked, callErr = ms.control.TryMenus(ctx, nodeapi.MenuAnswers{Node: node, Program: program.ID(), Refusals: answers})
		if cmp.Or(err, callErr) != nil {
			pace.Sleep(ctx, time.Second)
		}
	}
}

// try returns the node's refusals, and an empty reason for each of the given menus that is now set up.
func (ms *menus) try(ctx context.Context, versions []string) (answers map[string]string, trouble error) {
	answers = map[string]string{}
	for _, stage := range ms.stages {
		stage.Want(versions)
	}
	for _, version := range versions {
		if err := ms.takeAddedFingerprints(ctx, version); err != nil {
			trouble = err
			continue
		}
		m, err := ms.Get(ctx, version)
		if errors.As(err, new(judge.CannotRunError)) {
			continue
		} else if err == nil {
			err = ms.setUp(ctx, m)
		}
		if cannot, ok := errors.AsType[judge.CannotRunError](err); ok {
			ms.Refuse(cannot)
		} else if err == nil {
			answers[version] = ""
		} else if !errors.Is(err, context.DeadlineExceeded) {
			trouble = err
		}
	}
	maps.Copy(answers, ms.reasons())
	return answers, trouble
}
