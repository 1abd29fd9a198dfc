package mover

// A mover writes to a destination, and counts it before freeing, only while the destination has the mark that control
// has on record for its URL.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/pace"
)

// markPeriod is how often a mover looks for a destination's mark, besides whenever it begins on a run or frees a batch.
const markPeriod = 10 * time.Second

var errTwice = errors.New("are one folder, which cannot count as two copies; take one of them out of the policy")

// place is what a turn knows of one destination.
type place struct {
	marking  slowMutex   // held while the folder of the marks is changed; guards passedOn
	passedOn []string    // notes of losses that have been reported, and not yet removed
	roll     verify.Roll // belongs to the goroutine that frees
	witness  destination.Witness
	// The turn's mutex guards the other fields.
	mark      string    // as this turn has left it there, or has heard of it
	expiring  bool      // the bucket would delete a mark
	fullCheck time.Time // as in roll, after the last batch
	fault     error     // destination.ErrStrange or errTwice, if the last look that got an answer found so
}

func newPlace() *place { return &place{marking: make(slowMutex, 1)} }

// slowMutex may be held during a wait. The simulation's clock would stand still while a sync.Mutex was awaited.
type slowMutex chan struct{}

func (m slowMutex) Lock()   { m <- struct{}{} }
func (m slowMutex) Unlock() { <-m }

// markOf returns a destination's mark, or "" if it has none yet.
func (t *turn) markOf(url string) (mark string) {
	t.locked(func() { mark = cmp.Or(t.orders.Marks[url], t.places[url].mark) })
	return mark
}

// identify fails unless a URL leads to its own destination, and to no other's. It marks one that has no mark yet.
func (t *turn) identify(ctx context.Context, url string) error {
	err := t.markIfNew(ctx, url)
	if err == nil {
		err = t.checkMark(ctx, url)
	}
	if err == nil || errors.Is(err, destination.ErrStrange) || errors.Is(err, errTwice) {
		t.locked(func() { t.places[url].fault = err })
	}
	return err
}

func (t *turn) markIfNew(ctx context.Context, url string) error {
	p := t.places[url]
	p.marking.Lock()
	defer p.marking.Unlock()
	var used, expiring bool
	if t.locked(func() { used, expiring = slices.Contains(t.orders.Unmarked, url), p.expiring }); expiring || t.markOf(url) != "" {
		return nil
	}
	if folder, local := folderAt(url); local && used {
		names, err := folder.List(ctx)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "run-") }) {
			return fmt.Errorf("%s has no run, so %w", url, destination.ErrStrange)
		}
	}
	mark, err := destination.Mark(ctx, url, t.Turn)
	if err == nil {
		t.locked(func() { p.mark, p.expiring = mark, mark == "" })
	}
	return err
}

func folderAt(url string) (_ destination.Folder, local bool) {
	d, _ := destination.Open(url) // whoever uses the destination reports the error
	folder, local := d.(destination.Folder)
	return folder, local
}

// checkMark takes two destinations for one folder only if each has the other's mark, since one may have begun as a copy
// of the other. It blames the later one in the policy.
func (t *turn) checkMark(ctx context.Context, url string) error {
	own := t.markOf(url)
	if own == "" {
		return nil
	}
	here, err := destination.CheckMark(ctx, url, own)
	if err != nil {
		return err
	}
	for _, other := range t.policy.To {
		if other.URL == url {
			break
		} else if !slices.Contains(here, t.markOf(other.URL)) {
			continue
		}
		if there, err := destination.Marks(ctx, other.URL); err != nil {
			return err
		} else if slices.Contains(there, own) {
			return fmt.Errorf("%s and %s %w", other.URL, url, errTwice)
		}
	}
	return nil
}

// review identifies a destination, and passes on the notes that it has.
func (t *turn) review(url string) error {
	if err := t.identify(t.ctx, url); err != nil {
		return err
	}
	return t.passOnNotes(url)
}

// reviewAll is review for every destination, in the policy's order.
func (t *turn) reviewAll() error {
	for _, to := range t.policy.To {
		if err := t.review(to.URL); err != nil {
			return err
		}
	}
	return nil
}

// keepIdentifying notices a change of storage while there is no work. It makes no destination that does not exist yet.
func (t *turn) keepIdentifying(url string) {
	folder, _ := folderAt(url)
	for rest := time.Duration(0); pace.Sleep(t.ctx, rest); rest = markPeriod {
		if _, absent := os.Stat(string(folder)); absent == nil || t.markOf(url) != "" {
			_ = t.review(url) // an outage matters only to work, which reports it
		}
	}
}

// describePlaces adds what is known of the destinations to a report. The caller holds the turn's mutex.
func (t *turn) describePlaces(report *nodeapi.MoverReport) {
	report.Marks, report.FullCheckAgeS = map[string]string{}, map[string]float64{}
	for _, to := range t.policy.To {
		p := t.places[to.URL]
		if p.mark = cmp.Or(t.orders.Marks[to.URL], p.mark); p.mark != "" {
			report.Marks[to.URL] = p.mark
		}
		if !p.fullCheck.IsZero() {
			report.FullCheckAgeS[to.URL] = time.Since(p.fullCheck).Seconds()
		}
		if errors.Is(p.fault, destination.ErrStrange) {
			report.Strange = append(report.Strange, to.URL)
		} else if p.fault != nil {
			report.Troubles[to.URL] = troubleText(p.fault)
		}
	}
}
