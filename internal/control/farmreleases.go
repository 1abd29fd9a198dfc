package control

// A farm node can take minutes to fetch a release and set it up, and meanwhile it goes on judging under the old menu.
// A menu with a release therefore takes effect only once enough nodes are ready to carry the beam. Control cannot wait
// for all of them, since on a large farm some node is always restarting or broken.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// loadOfReadyNodes is the highest load that the present beam may put on the nodes that are ready.
	loadOfReadyNodes = 0.8
	// shareWithoutBeam is the share of the farm that must be ready while no load is known.
	shareWithoutBeam = 0.9
	// highestShare bounds the share that must be ready. An overloaded farm may need the new menu to cure its overload.
	highestShare = 0.98
	// Once enough nodes are ready, the others get as long again as those took, within these bounds.
	leastStragglerWait, mostStragglerWait = 2 * time.Second, 30 * time.Second
	// progressPeriod is how long a call of PrepareMenu is held while the farm is not ready.
	progressPeriod = time.Second
)

// workersOf counts the workers of the farm's nodes, but for those that are named. Every node has at least one.
func workersOf(farm []*nodeapi.Heartbeat, except ...string) (workers int) {
	except = slices.Sorted(slices.Values(except))
	for _, beat := range farm {
		if _, named := slices.BinarySearch(except, beat.Node.Name()); !named {
			workers += cmp.Or(beat.Workers, beat.Node.Workers, 1)
		}
	}
	return workers
}

func refusing(p userapi.FarmProgress) []string {
	return slices.Concat(slices.Collect(maps.Values(p.Refusals))...)
}

// workersNeeded returns how many of the working farm's workers must be ready. That is always more than half of them.
func workersNeeded(farm []*nodeapi.Heartbeat) int {
	share := 0.0
	for _, beat := range farm { // only the dispatcher's host reports loads
		for _, load := range beat.Loads {
			if load.Resource == model.FarmResource {
				share = max(share, load.Need()/loadOfReadyNodes)
			}
		}
	}
	if share == 0 {
		share = shareWithoutBeam
	}
	all := workersOf(farm)
	return max(all/2+1, int(math.Ceil(min(share, highestShare)*float64(all))))
}

// progress sorts the working farm nodes by their answers on a menu. Each node answers for itself, since each has its own
// copy of the release and its own processor.
func (f *farmMenus) progress(version string, farm []*nodeapi.Heartbeat) userapi.FarmProgress {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := userapi.FarmProgress{Version: version, Nodes: len(farm), Refusals: map[string][]string{}}
	for _, beat := range farm {
		node := beat.Node.Name()
		switch refusal, answered := f.own[[2]string{node, beat.Program}][version]; {
		case !answered:
			p.Waiting = append(p.Waiting, node)
		case refusal != "":
			p.Refusals[refusal] = append(p.Refusals[refusal], node)
		default:
			p.Ready++
		}
	}
	q := f.questions[version]
	if q == nil || workersOf(farm, append(refusing(p), p.Waiting...)...) < workersNeeded(farm) {
		return p
	}
	if q.enoughSince.IsZero() {
		q.enoughSince = time.Now()
	}
	stragglerWait := min(max(q.enoughSince.Sub(q.first), leastStragglerWait), mostStragglerWait)
	p.Enough = len(p.Waiting) == 0 || time.Since(q.enoughSince) >= stragglerWait
	return p
}

// describeRefusals gives text such as "farm-1, farm-2 (a reason), nor on farm-3 (another)".
func describeRefusals(byReason map[string][]string) string {
	const mostReasons = 4 // a reason can name a node's own folder, so every node may have another
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(byReason))[:min(len(byReason), mostReasons)] {
		parts = append(parts, fmt.Sprintf("%s (%s)", view.SomeOf(byReason[reason]), reason))
	}
	if len(byReason) > mostReasons {
		parts = append(parts, "some others")
	}
	return strings.Join(parts, ", nor on ")
}

func summarize(p userapi.FarmProgress) string {
	text := fmt.Sprintf("%d of %d farm nodes have set up menu %s", p.Ready, p.Nodes, p.Version)
	if len(p.Waiting) > 0 {
		text += "; still fetching or setting up its release or payloads: " + view.SomeOf(p.Waiting)
	}
	if len(p.Refusals) > 0 {
		text += "; it cannot run on " + describeRefusals(p.Refusals)
	}
	return text
}

// awaitSetUp asks the farm to prepare a menu that has releases. It returns once enough nodes are ready, or else after
// the given time. It fails if the nodes that have not refused the menu are too few.
func (l *leader) awaitSetUp(ctx context.Context, version string, wait time.Duration) (userapi.FarmProgress, error) {
	for began := time.Now(); ; {
		l.algorithms.farm.ask(version)
		farm, unheard := l.farmInUse()
		p := l.algorithms.farm.progress(version, farm)
		knowsFarm := !unheard || time.Since(l.roster.Began) > l.roster.LateAfter // a new leader has yet to hear all nodes
		p.Enough, p.Summary = p.Enough && knowsFarm, summarize(p)
		switch over := time.Since(began) >= wait; {
		case knowsFarm && p.Nodes == 0 && over:
			return p, rpc.ErrNotReady.With("no farm node is at work, so none can set up the release of menu %s", version)
		case knowsFarm && len(p.Refusals) > 0 && workersOf(farm, refusing(p)...) < workersNeeded(farm):
			return p, rpc.ErrConflict.With("menu %s cannot run on %s. It needs %d of the farm's %d workers, so mend or retire those nodes",
				version, describeRefusals(p.Refusals), workersNeeded(farm), workersOf(farm))
		case p.Enough || over:
			return p, nil
		case !pace.Sleep(ctx, min(time.Since(began)/2+5*time.Millisecond, ledger.TickPeriod)): // a change of cuts is ready almost at once
			return p, ctx.Err()
		}
	}
}

// checkSetUp fails unless enough of the farm has set up a menu that has releases.
func (l *leader) checkSetUp(ctx context.Context, version string) error {
	p, err := l.awaitSetUp(ctx, version, firstAnswerWait)
	if err == nil && !p.Enough {
		return rpc.ErrNotReady.With("%s. They carry on, so try again", p.Summary)
	}
	return err
}

func (l *leader) prepareMenu(c caller, ref userapi.MenuRef) (userapi.FarmProgress, error) {
	stored, err := l.menu(c, ref)
	if err == nil { // the farm need not fetch a release that is too large for any use
		err = l.checkRoom(stored.Version, func(*ledger.Ledger) []string { return nil })
	}
	if err != nil {
		return userapi.FarmProgress{}, err
	}
	return l.prepare(c.ctx, l.versionFor(stored.Version, inForce(0)))
}

// prepare has the farm set up a version for both stages. A refusal of the coming block's payloads is left to the switch or
// start, since the menu may be meant for a move or for another run.
func (l *leader) prepare(ctx context.Context, version string) (userapi.FarmProgress, error) {
	progress, err := l.awaitTrials(ctx, [][]string{slices.Compact([]string{version, conditions.Base(version)})}, progressPeriod)
	if err != nil || !progress.Enough || progress.Version != version {
		return progress, err
	}
	if second, err := l.awaitStageTwo(ctx, version, inForce(0), progressPeriod); err == nil && !second.Enough {
		return second, nil
	}
	return progress, nil
}
