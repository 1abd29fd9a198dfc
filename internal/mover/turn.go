package mover

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

const (
	// runsAtOnce is how many runs are copied to one destination at a time.
	runsAtOnce = 3
	// maxTroubleBytes bounds an error's text in a report. The mover's log has all of it.
	maxTroubleBytes = 600
)

// turn is a mover's work during one turn. Nothing of it is carried over to a later turn.
type turn struct {
	destination.Turn
	mover   *mover
	policy  site.Transfer
	began   time.Time
	life    context.Context // the mover's
	ctx     context.Context
	end     context.CancelFunc
	working sync.WaitGroup
	places  map[string]*place // by URL; the map itself never changes

	// mu guards the fields below, and those of every job. It is never held during I/O.
	mu     sync.Mutex
	orders nodeapi.MoverOrders // the latest
	jobs   map[jobKey]*job
	// waitingSince has, for each destination that has work waiting, the time since which it has made no progress.
	waitingSince map[string]time.Time
	// batchMoved is when the batch that is being freed last made progress, and freeingFailed is as in reclaimer.failingSince.
	batchMoved, freeingFailed time.Time
	// longestWait is the longest of those waits that has ended, and lastWait the longest that was under way at the last look.
	longestWait, lastWait time.Duration
	// These wait for the next report.
	spent          []nodeapi.SpentBlocks
	freeingTrouble error
	// Each of these channels is closed once control has confirmed the turn. The report under way does that for confirming.
	unconfirmed, confirming []chan struct{}
	// reported is when the report under way was made, and heldAt when the last one was whose answer confirmed the turn.
	reported, heldAt time.Time
}

type jobKey struct {
	run ids.Run
	url string
}

func (m *mover) beginTurn(ctx context.Context, orders nodeapi.MoverOrders) *turn {
	t := &turn{
		Turn: destination.Turn{Site: orders.Ledger, Number: orders.Turn}, mover: m, policy: m.Site.Transfer, began: time.Now(), life: ctx,
		jobs: map[jobKey]*job{}, waitingSince: map[string]time.Time{}, places: map[string]*place{}, orders: orders,
	}
	t.orders.Runs = nil // they have no jobs yet
	t.ctx, t.end = context.WithCancel(ctx)
	for _, to := range t.policy.To {
		t.places[to.URL] = newPlace()
	}
	for url := range t.places {
		t.working.Go(func() { t.keepIdentifying(url) })
	}
	if t.policy.Frees() {
		t.working.Go((&reclaimer{turn: t}).keepFreeing)
	}
	for url := range t.places {
		if at, err := destination.Open(url); err == nil && t.freesInto(url) { // the jobs report a bad URL
			// Without a break in the watch, no file is written again, however long its block waits to be freed.
			t.working.Go(func() { t.places[url].witness.WatchUntilDone(t.ctx, at) })
		}
	}
	return t
}

// freesInto reports whether a destination gets the only copies.
func (t *turn) freesInto(url string) bool {
	home := slices.IndexFunc(t.policy.To, func(d site.Destination) bool { return d.Format == "" })
	return t.policy.Frees() && home >= 0 && t.policy.To[home].URL == url
}

func (t *turn) locked(fn func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fn()
}

// await waits for the turn's work to end, but no longer than limit.
func (t *turn) await(limit time.Duration) {
	ended, cancel := context.WithTimeout(context.Background(), limit)
	go func() {
		defer cancel()
		t.working.Wait()
	}()
	<-ended.Done()
}

// config returns what every transfer of this turn has in common.
func (t *turn) config(run ids.Run, to site.Destination) verify.Config {
	m := t.mover
	c := verify.Config{
		Reader: m.Reader, NodeDirs: []string{m.Site.Dir}, Turn: t.Turn, Life: t.life, Policy: &model.TransferStatus{},
		Run: run, To: to.URL, Tables: to.Format != "", Workers: archive.BlocksAtOnce(),
		Notice: func(format string, args ...any) { m.Log.Info(fmt.Sprintf(format, args...), "run", run, "to", to.URL) },
	}
	for _, d := range t.policy.To {
		c.Policy.Destinations = append(c.Policy.Destinations, model.DestinationStatus{URL: d.URL, Mark: t.markOf(d.URL)})
	}
	if t.freesInto(to.URL) {
		c.Witness = &t.places[to.URL].witness
	}
	return c
}

// describe adds the turn's progress to a report.
func (t *turn) describe(report *nodeapi.MoverReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	report.Turn, report.Spent = t.Number, slices.Clone(t.spent)
	t.confirming, t.unconfirmed = append(t.confirming, t.unconfirmed...), nil
	t.reported = time.Now()
	report.Troubles, report.FreeingTrouble = map[string]string{}, troubleText(t.freeingTrouble)
	if !t.batchMoved.IsZero() && time.Since(t.batchMoved) > firstPatience {
		report.FreeingTrouble = "freeing hangs, since a destination does not answer"
	}
	t.describePlaces(report)
	for _, work := range t.orders.Runs {
		for _, to := range t.policy.To {
			j := t.jobs[jobKey{work.Run.Number, to.URL}]
			if len(j.unlisted) > 0 || !j.has.Equal(work.Copies[to.URL]) {
				report.Copies = append(report.Copies, nodeapi.CopyReport{Run: work.Run.Number, URL: to.URL, RunCopy: j.has, Unlisted: j.unlisted.Len()})
			}
			if text := troubleText(j.trouble()); text != "" {
				report.Troubles[to.URL] = cmp.Or(report.Troubles[to.URL], fmt.Sprintf("run %d to %s: %s", work.Run.Number, to.URL, text))
			}
		}
	}
}

// troubleText shortens an error for a report. It passes over outages of the site itself, which have alarms of their own.
func troubleText(err error) string {
	if err == nil || archive.Away(err) {
		return ""
	}
	line, _, _ := strings.Cut(err.Error(), "\n")
	return strings.ToValidUTF8(line[:min(len(line), maxTroubleBytes)], "")
}

// delivered forgets the news that control has now recorded.
func (t *turn) delivered(report nodeapi.MoverReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spent = t.spent[len(report.Spent):]
}

// follow makes sure that there is a job for each destination and each run of the orders, and starts those that have work.
func (t *turn) follow(orders nodeapi.MoverOrders, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.orders = orders
	jobs := map[jobKey]*job{}
	for _, to := range t.policy.To {
		var queue []*job
		for _, work := range orders.Runs {
			key := jobKey{work.Run.Number, to.URL}
			j := t.jobs[key]
			if j == nil {
				j = t.newJob(work, to)
			}
			j.run, jobs[key], queue = work.Run, j, append(queue, j)
		}
		t.schedule(to.URL, queue, now)
	}
	for key, j := range t.jobs {
		if jobs[key] == nil && j.stop != nil {
			j.stop()
		}
	}
	for _, confirmed := range t.confirming {
		close(confirmed)
	}
	t.jobs, t.confirming, t.heldAt = jobs, nil, t.reported
}

// schedule starts the jobs of one destination, which are given oldest first. The newest run that has work goes first, so
// that the destination keeps up with the beam while it catches up on a backlog.
func (t *turn) schedule(url string, jobs []*job, now time.Time) {
	waiting := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.hasWork() })
	if len(waiting) == 0 {
		delete(t.waitingSince, url)
		return
	}
	if slices.ContainsFunc(waiting, (*job).owesProgress) {
		t.waitingSince[url] = cmp.Or(t.waitingSince[url], now)
	} else {
		delete(t.waitingSince, url)
	}
	if len(t.mover.losses.unrecorded()) > 0 { // a new attempt would mend them
		return
	}
	running := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.stop == nil })
	newest := waiting[len(waiting)-1]
	for _, j := range slices.Concat([]*job{newest}, waiting) {
		if j.stop != nil && j.copied && j.lacksCopies() {
			j.stop() // its hook may hang, and only a new attempt copies what has changed since
		}
		if j.stop != nil || now.Before(j.notBefore) {
			continue
		}
		for len(running) >= runsAtOnce {
			// The newest starts in any case, and comes back with each block. So it must not cut a hook's call short.
			idle := slices.IndexFunc(running, func(other *job) bool { return other.idle() || j != newest && other.yieldsTo(j) })
			if idle < 0 {
				break
			}
			running[idle].stop()
			running = slices.Delete(running, idle, idle+1)
		}
		if j == newest || len(running) < runsAtOnce {
			j.start()
			running = append(running, j)
		}
	}
}

// stuckFor returns the longest time for which freeing, or any destination, has had work waiting and made no progress.
func (t *turn) stuckFor(now time.Time) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, since := range t.waitingSince {
		longest = max(longest, now.Sub(since))
	}
	for _, since := range []time.Time{t.batchMoved, t.freeingFailed} {
		longest = max(longest, now.Sub(cmp.Or(since, now)))
	}
	if longest < t.lastWait {
		t.longestWait = max(t.longestWait, t.lastWait)
	}
	t.lastWait = longest
	return longest
}

// excuse keeps an outage of control from counting as this mover's lack of progress.
func (t *turn) excuse() { t.locked(func() { clear(t.waitingSince) }) }
