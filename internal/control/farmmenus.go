package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

// maxAsked bounds the menus that the farm is being asked about.
const maxAsked = 16

// farmMenus is what the leader has asked the farm about menus, and been told. An
// answer holds for every node with the same program.
type farmMenus struct {
	mu      sync.Mutex
	asked   []string             // versions, oldest first
	news    chan struct{}        // closed when one is added
	answers map[[2]string]string // by program and version; "" if it can be run
}

func (f *farmMenus) ask(version string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.asked, version) {
		return
	}
	f.asked = append(f.asked[max(len(f.asked)-maxAsked, 0):], version)
	if f.news != nil {
		close(f.news)
		f.news = nil
	}
}

// hear takes a node's answers, and returns what it has yet to answer.
func (f *farmMenus) hear(answers api.MenuAnswers) (unanswered []string, news <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.answers == nil {
		f.answers = map[[2]string]string{}
	}
	if f.news == nil {
		f.news = make(chan struct{})
	}
	for version, refusal := range answers.Refusals {
		f.answers[[2]string{answers.Program, version}] = refusal
	}
	return slices.DeleteFunc(slices.Clone(f.asked), func(version string) bool {
		_, answered := answers.Refusals[version]
		return answered || answers.Program == program.ID()
	}), f.news
}

// objections lists, by reason, the nodes that cannot run a menu that this program can.
func (f *farmMenus) objections(version string, programs map[string]string) (byReason map[string][]string, unanswered []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	byReason = map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(programs)) {
		switch refusal, answered := f.answers[[2]string{programs[node], version}]; {
		case programs[node] == program.ID():
		case !answered:
			unanswered = append(unanswered, node)
		case refusal != "":
			byReason[refusal] = append(byReason[refusal], node)
		}
	}
	return byReason, unanswered
}

func (l *leader) tryMenus(c caller, answers api.MenuAnswers) ([]string, error) {
	for timeout := time.After(api.MenuWait); ; {
		unanswered, news := l.algorithms.farm.hear(answers)
		if len(unanswered) > 0 {
			return unanswered, nil
		}
		select {
		case <-news:
		case <-timeout:
			return nil, nil
		case <-l.ended:
			return nil, api.ErrNotLeader
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
	}
}

// askFarm fails, naming them, if any farm nodes at work cannot run a menu.
func (l *leader) askFarm(ctx context.Context, version string) error {
	l.algorithms.farm.ask(version)
	for deadline := time.Now().Add(api.MenuWait); ; {
		programs := map[string]string{}
		farm, unheard := l.farmAtWork()
		for _, beat := range farm {
			programs[beat.Node.Name()] = beat.Program
		}
		byReason, unanswered := l.algorithms.farm.objections(version, programs)
		heard := len(unanswered) == 0 && (!unheard || time.Since(l.roster.began) > l.roster.lateAfter)
		if !heard && time.Now().Before(deadline) {
			if !pace.Sleep(ctx, ledger.TickPeriod) {
				return ctx.Err()
			}
			continue
		}
		if len(unanswered) > 0 {
			byReason["no answer, from a program other than control's"] = unanswered
		}
		var objections []string
		for _, reason := range slices.Sorted(maps.Keys(byReason)) {
			objections = append(objections, fmt.Sprintf("%s (%s)", someOf(byReason[reason]), reason))
		}
		if len(objections) == 0 {
			return nil
		}
		return api.ErrConflict.With("menu %s cannot run on %s; restart those nodes with the right program, or retire them",
			version, strings.Join(objections, ", nor on "))
	}
}

// farmAtWork is the last heartbeat of each farm node that is present and alive. unheard
// means that this leader has never heard from some other.
func (l *leader) farmAtWork() (beats []*api.Heartbeat, unheard bool) {
	var members []ledger.Member
	l.apply(func(lg *ledger.Ledger, _ time.Time) { members = lg.Members() })
	now := time.Now()
	for i, p := range l.roster.pulses(members, now) {
		if members[i].Node.Role != site.Farm || members[i].Standing != api.Present {
			continue
		}
		if unheard = unheard || p.last.Heartbeat == nil; p.alive(now) {
			beats = append(beats, p.last.Heartbeat)
		}
	}
	return beats, unheard
}
