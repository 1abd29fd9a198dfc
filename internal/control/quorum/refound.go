package quorum

// This file carries out the rule of founder.go. The founder gives its state to just enough members to make a majority, once
// each, and then takes it itself. So every member of the new cluster starts from the same log, and has cast no vote in it.

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// refoundAfter is how long a majority waits for the other members, which are usually just restarting too.
	refoundAfter = 10 * time.Second
	// inviteFor is how long a founder waits for the next member to come for its state. It covers two surveys, each of which
	// may wait for a member whose machine is off.
	inviteFor = 4 * surveyTimeout
)

var errRefound = errors.New("a majority has long had no leader, so it founds control afresh")

// dueToRefound reports whether this member has been the founder for long enough. Only one goroutine calls it at a time.
func (m *Member) dueToRefound(reports []report) bool {
	if founder(reports) != m.config.Node.Index {
		m.founderSince = time.Time{}
		return false
	} else if m.founderSince.IsZero() {
		m.founderSince = time.Now()
	}
	return time.Since(m.founderSince) >= m.waitForOthers(reports)
}

// awaitRefounding returns errRefound once this running member must stop in order to found or follow. It returns nil when ctx ends.
func (m *Member) awaitRefounding(ctx context.Context, d disk, server *etcdserver.EtcdServer) error {
	self := m.config.Node.Index
	for m.founderSince = (time.Time{}); pace.Sleep(ctx, watchPause); {
		if server.Lead() != 0 {
			m.founderSince = time.Time{}
			continue
		}
		reports := m.survey(ctx)
		reports[self] = m.report(d)
		if m.dueToRefound(reports) || inviter(self, reports) >= 0 {
			return errRefound
		}
	}
	return nil
}

// invitation is a founder's offer of its state.
type invitation struct {
	seed   seed
	served pace.WakeUp

	mu     sync.Mutex // held while the state is being sent
	places int        // how many more members are needed
	taken  map[string]bool
}

// refound offers this member's state until a majority has it, and then makes the member a part of the new cluster. If it
// fails, the member's disk is as it was.
func (m *Member) refound(ctx context.Context, d disk, own report) error {
	s, err := d.readSeed()
	if err != nil {
		return err
	}
	s.Identity, s.Term = identity{Cluster: rand.Uint64() | 1, Members: own.Identity.Members}, own.Term+termsSkipped
	offer, offering := &invitation{seed: s, served: pace.NewWakeUp(), places: len(m.members) / 2, taken: map[string]bool{}}, own
	offering.State = inviting
	m.invitation.Store(offer)
	defer m.invitation.Store(nil)
	m.tell(offering)
	if !offer.await(ctx) {
		m.tell(own)
		return errors.New("too few members came for this one's state")
	}
	if err := s.withDatabase(func(database io.Reader) error { return m.plant(d, s, database) }); err != nil {
		m.tell(own)
		return err
	}
	return nil
}

// await reports whether enough members have taken the offer. No member can take it afterwards.
func (i *invitation) await(ctx context.Context) (full bool) {
	for open := true; open; {
		limited, cancel := context.WithTimeout(ctx, inviteFor)
		woken := i.served.Await(limited)
		cancel()
		i.mu.Lock()
		full = i.places == 0
		if open = woken && !full; !open {
			i.places = 0
		}
		i.mu.Unlock()
	}
	return full
}

// serveSeed sends the founder's state to a member that follows it. A member that asks twice may have voted in between, and
// have forgotten that, so it is refused.
func (m *Member) serveSeed(w http.ResponseWriter, r *http.Request) {
	offer, name := m.invitation.Load(), r.PathValue("member")
	if offer == nil {
		offer = &invitation{}
	}
	offer.mu.Lock()
	defer offer.mu.Unlock()
	if offer.places == 0 || offer.taken[name] {
		http.Error(w, "this member has no place to offer", http.StatusConflict)
		return
	}
	offer.taken[name] = true
	defer offer.served.Ask()
	if err := offer.seed.send(unhurried{w}); err != nil {
		m.config.Log.Warn("could not send the state to a member that follows", "to", name, "err", err)
		panic(http.ErrAbortHandler)
	}
	offer.places--
}

// unhurried gives each write of a reply its own deadline, so that only a caller that hangs is dropped.
type unhurried struct{ http.ResponseWriter }

func (u unhurried) Write(p []byte) (int, error) {
	_ = http.NewResponseController(u.ResponseWriter).SetWriteDeadline(time.Now().Add(copyIdle)) // the server supports it
	return u.ResponseWriter.Write(p)
}

// follow replaces this member's state by a founder's.
func (m *Member) follow(ctx context.Context, d disk, own report, founder site.Node) error {
	return m.download(ctx, founder, seedPath+m.config.Node.Name(), func(body io.Reader) error {
		s, database, err := receiveSeed(body)
		if err != nil {
			return err
		}
		// The founder may have restarted on another disk since its report.
		if !own.mayFollow(report{Log: s.end(), Term: s.Term - termsSkipped, Identity: &s.Identity}) {
			return errors.New("the founder's log is older than this member's")
		}
		return m.plant(d, s, database)
	})
}

func (m *Member) plant(d disk, s seed, database io.Reader) error {
	err := d.plant(s, database)
	if err == nil {
		m.tell(report{State: leaderless, Log: s.end(), Term: s.Term, Identity: &s.Identity})
	}
	return err
}

// tryRefounding founds or follows, if the reports call for that. It returns what it did, or "" if it did nothing, and
// whether the member may now vote. lastCommit reads the record that says how far this member's log reaches.
func (m *Member) tryRefounding(ctx context.Context, d disk, reports []report, lastCommit func() []byte) (did action, ready bool) {
	self := m.config.Node.Index
	var err error
	switch at := inviter(self, reports); {
	case at >= 0:
		did, err = followFounder, m.follow(ctx, d, reports[self], m.members[at])
	case !m.dueToRefound(reports):
		return "", false
	case slices.ContainsFunc(reports, report.logUnknown) && (m.config.Vouched == nil || !m.config.Vouched(lastCommit())):
		return awaitStores, false // if every log is known, there is no better one to wait for
	default:
		own := reports[self]
		own.Term = latestTerm(reports)
		did, err = foundAfresh, m.refound(ctx, d, own)
	}
	if m.founderSince = (time.Time{}); err != nil {
		m.config.Log.Warn("could not found control afresh", "err", err)
		pace.Sleep(ctx, copyPause)
		return "", false
	}
	return did, true
}
