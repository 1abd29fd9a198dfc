package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

// maxAsked bounds the menus that the farm is being asked about.
const maxAsked = 16

// askedFor is how long the farm is asked about a menu after the last command that wanted it. A node that restarts would
// otherwise fetch and set up the releases of menus that nothing uses any more.
const askedFor = 10 * time.Second

// question is the leader's wish that the farm try one menu.
type question struct {
	first, last time.Time // when a command asked
	enoughSince time.Time // when enough nodes were first ready to run it, or zero
	// told, unless it is nil, has the nodes that have been asked since the menu's text changed. Only their answers count.
	told map[string]bool
}

// A node with control's own program can differ only in the files that its algorithms load. Those can take minutes to
// load, so while no node has answered, a call is held for firstAnswerWait and then told to come again. After the first
// answer the others get lastAnswerWait, so that a hung node holds up no command for long.
const firstAnswerWait, lastAnswerWait = userapi.MenuWait / 2, time.Second

// farmMenus records which menus the leader has asked the farm to try, and the answers. Until a node has given its own,
// that of another with the same program holds for it.
type farmMenus struct {
	mu        sync.Mutex
	asked     []string                        // versions, oldest first
	inForce   string                          // the one of asked that is in force
	questions map[string]*question            // for each of asked
	news      chan struct{}                   // closed when a version is added to asked
	answers   map[[2]string]string            // the reason for refusing, by program and version; "" if the menu can be run
	own       map[[2]string]map[string]string // the same by node and program, and then by version, from each node's last call
}

func (f *farmMenus) ask(version string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.asked = slices.DeleteFunc(f.asked, func(v string) bool { return now.Sub(f.questions[v].last) > askedFor })
	if slices.Contains(f.asked, version) {
		f.questions[version].last = now
		return
	}
	if f.questions == nil {
		f.questions = map[string]*question{}
	}
	f.asked, f.questions[version] = append(f.asked[max(len(f.asked)-maxAsked, 0):], version), &question{first: now, last: now}
	maps.DeleteFunc(f.questions, func(v string, _ *question) bool { return !slices.Contains(f.asked, v) })
	maps.DeleteFunc(f.answers, func(key [2]string, _ string) bool { return !slices.Contains(f.asked, key[1]) })
	f.announce()
}

func (f *farmMenus) announce() {
	if f.news != nil {
		close(f.news)
		f.news = nil
	}
}

// askAfresh is ask for a menu that has been given more fingerprints.
func (f *farmMenus) askAfresh(version string) {
	f.ask(version)
	f.mu.Lock()
	defer f.mu.Unlock()
	if q := f.questions[version]; q != nil {
		q.told = map[string]bool{}
	}
	maps.DeleteFunc(f.answers, func(key [2]string, _ string) bool { return key[1] == version })
	for _, own := range f.own {
		delete(own, version)
	}
	f.announce()
}

// askInForce is ask for the menu in force. The farm is no longer asked about the menu that it has replaced, since a node
// keeps only a few menus set up.
func (f *farmMenus) askInForce(version string) {
	f.mu.Lock()
	if replaced := f.inForce; replaced != version {
		f.asked, f.inForce = slices.DeleteFunc(f.asked, func(v string) bool { return v == replaced }), version
	}
	f.mu.Unlock()
	f.ask(version)
}

func (f *farmMenus) wanted() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.asked)
}

// hear records a node's answers, and returns the versions that it has yet to answer for.
func (f *farmMenus) hear(answers nodeapi.MenuAnswers) (unanswered []string, news <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.answers == nil {
		f.answers, f.own = map[[2]string]string{}, map[[2]string]map[string]string{}
	}
	if f.news == nil {
		f.news = make(chan struct{})
	}
	own := map[string]string{}
	f.own[[2]string{answers.Node, answers.Program}] = own
	for version, refusal := range answers.Refusals {
		if q := f.questions[version]; q != nil && q.told != nil && !q.told[answers.Node] {
			q.told[answers.Node] = true
			continue
		}
		if f.answers[[2]string{answers.Program, version}] = refusal; slices.Contains(f.asked, version) {
			own[version] = refusal
		}
	}
	return slices.DeleteFunc(slices.Clone(f.asked), func(version string) bool {
		_, answered := own[version]
		return answered
	}), f.news
}

// objections groups the nodes that cannot run a menu by their reason, and lists those that have not answered. Nodes
// that run control's own program need not answer, but are worth waiting for until patience after the question.
func (f *farmMenus) objections(version string, programs map[string]string) (byReason map[string][]string, unanswered []string, patience time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	byReason = map[string][]string{}
	anyAnswer := false
	for node, id := range programs {
		_, answered := f.own[[2]string{node, id}][version]
		anyAnswer = anyAnswer || answered
	}
	for _, node := range slices.Sorted(maps.Keys(programs)) {
		own, listening := f.own[[2]string{node, programs[node]}]
		refusal, answered := own[version]
		if !answered && programs[node] != program.ID() {
			refusal, answered = f.answers[[2]string{programs[node], version}]
		}
		switch {
		case !answered && programs[node] == program.ID():
			if listening || !anyAnswer { // one that is starting may have yet to call
				patience = firstAnswerWait
			}
		case !answered:
			unanswered = append(unanswered, node)
		case refusal != "":
			byReason[refusal] = append(byReason[refusal], node)
		}
	}
	if anyAnswer {
		patience = min(patience, lastAnswerWait)
	}
	return byReason, unanswered, patience
}

func (l *leader) tryMenus(c caller, answers nodeapi.MenuAnswers) ([]string, error) {
	for timeout := time.After(userapi.MenuWait); ; {
		unanswered, news := l.algorithms.farm.hear(answers)
		if len(unanswered) > 0 {
			return l.algorithms.farm.wanted(), nil
		}
		select {
		case <-news:
		case <-timeout:
			return l.algorithms.farm.wanted(), nil
		case <-l.ended:
			return nil, rpc.ErrNotLeader
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
	}
}

// askFarm returns an error that names the working farm nodes which cannot run a menu, if there are any.
func (l *leader) askFarm(ctx context.Context, version string, hasAlgorithms bool) error {
	l.algorithms.farm.ask(version)
	for asked, silentAt := time.Now(), time.Now(); ; {
		programs := map[string]string{}
		farm, unheard := l.farmAtWork()
		for _, beat := range farm {
			if hasAlgorithms || beat.Program != program.ID() { // or else it cannot differ from control
				programs[beat.Node.Name()] = beat.Program
			}
		}
		byReason, unanswered, patience := l.algorithms.farm.objections(version, programs)
		if patience == firstAnswerWait && len(byReason) == 0 {
			if silentAt = time.Now(); time.Since(asked) >= patience {
				return rpc.ErrNotReady.With("no farm node has finished trying menu %s, as happens if its algorithms are slow to load; try again", version)
			}
		}
		heard := len(unanswered) == 0 && time.Since(silentAt) >= patience && (!unheard || time.Since(l.roster.Began) > l.roster.LateAfter)
		if !heard && time.Since(asked) < userapi.MenuWait {
			if !pace.Sleep(ctx, ledger.TickPeriod) {
				return ctx.Err()
			}
			continue
		}
		if len(unanswered) > 0 {
			byReason["no answer, from a program other than control's"] = unanswered
		}
		if len(byReason) == 0 {
			return nil
		}
		return rpc.ErrConflict.With("menu %s cannot run on %s; restart those nodes with the right program and models, or retire them",
			version, describeRefusals(byReason))
	}
}
