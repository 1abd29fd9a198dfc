package quorum

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	surveyPause   = 100 * time.Millisecond
	surveyTimeout = 3 * time.Second
	copyPause     = time.Second
	// copyIdle is how long a donor may send nothing, its barrier included.
	copyIdle = 10 * time.Second
)

// addresseeHeader names the member that a request is meant for. Without it, a stale host name could let one member's
// log be counted as another's. etcd's own requests name their member in their own way.
const addresseeHeader = "Kestrel-To"

func newPeerClient(c Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return link.DialTLS(ctx, c.Node, addr, c.Credentials.ClientTLS())
		},
	}}
}

// rejoin returns when the disk is fit to vote with, or ctx has ended.
func (m *Member) rejoin(ctx context.Context, d disk) error {
	defer m.client.CloseIdleConnections()
	var last action
	var spoiled []site.Node // they are told last, since the quorum may need them until this member is back
	defer func() { m.doubt(ctx, spoiled...) }()
	lastCommit := sync.OnceValue(d.lastCommit) // the disk stays as it is until this function returns
	for ; ctx.Err() == nil; pace.Sleep(ctx, surveyPause) {
		reports := m.survey(ctx, spoiled...)
		own, next := reports[m.config.Node.Index], decide(m.config.Node.Index, reports)
		at := slices.IndexFunc(m.members, func(n site.Node) bool { return reports[n.Index].State == led && !slices.Contains(spoiled, n) })
		if at >= 0 && own.Identity.differs(reports[at].Identity) && !m.quorumConfirmed(ctx) {
			next = keepDisk
		}
		did, ready := awaitSeat, false
		if !m.unseated() {
			did, ready = m.tryRefounding(ctx, d, reports, lastCommit)
		}
		if next = cmp.Or(did, next); next != last {
			m.config.Log.Info(string(next), "members", fmt.Sprint(reports))
			last = next
		}
		switch {
		case ready:
			return nil
		case next == useOwnDisk && (founding(reports) != nil || m.config.Node.Index == 0): // the first member founds a cluster
			return m.useOwnDisk(d, reports)
		case next != copyState:
		case at < 0:
			m.doubt(ctx, spoiled...)
			spoiled = nil
			pace.Sleep(ctx, copyPause)
		default:
			donor, id := m.members[at], reports[at].Identity
			if err := id.fits(m.members); err != nil {
				return err
			}
			copied, err := m.copyFrom(ctx, donor, *id, d)
			if err == nil {
				m.tell(report{State: leaderless, Log: copied, Term: copied.Term, Identity: id})
				return nil
			}
			if m.config.Log.Warn("could not copy the quorum's state", "from", donor.Name(), "err", err); errors.Is(err, errDamaged) {
				spoiled = append(spoiled, donor)
			} else {
				pace.Sleep(ctx, copyPause)
			}
		}
	}
	return nil
}

// useOwnDisk joins the cluster that most members have a log of, or founds one if there is none.
//
// An old or empty disk has forgotten votes, which a candidate may still hold. Every candidate has stored its term, and
// has just reported it. So this member casts no vote up to the latest of those terms, and never two in one.
func (m *Member) useOwnDisk(d disk, reports []report) error {
	own, id := reports[m.config.Node.Index], founding(reports)
	if id == nil {
		id = newIdentity(m.members)
	}
	if err := id.fits(m.members); err != nil {
		return err
	}
	term := latestTerm(reports)
	m.tell(report{State: leaderless, Log: own.Log, Term: term, Identity: id, age: own.age})
	if own.Log == (position{}) {
		return d.found(*id, term)
	}
	return d.spendVote(id.Members[m.config.Node.Name()], term)
}

// quorumConfirmed reports whether some member leads with a state that is known to be the site's.
func (m *Member) quorumConfirmed(ctx context.Context) bool {
	return slices.ContainsFunc(m.members, func(n site.Node) bool { return m.agrees(ctx, http.MethodGet, n, confirmedPath) })
}

// agrees makes a call that has no reply, and reports whether it succeeded.
func (m *Member) agrees(ctx context.Context, method string, to site.Node, path string) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	body, err := m.request(ctx, method, to, path)
	return err == nil && body.Close() == nil
}

// survey asks all members for their reports at once. It stops early on hearing of
// a leader from any but the spoiled ones, so that a hung member does not delay a copy.
// It waits only briefly for an absent member, but leaves that question open.
func (m *Member) survey(ctx context.Context, spoiled ...site.Node) []report {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	type answer struct {
		from site.Node
		report
	}
	answers := make(chan answer, len(m.members))
	var all sync.WaitGroup
	for _, member := range m.members {
		all.Go(func() { answers <- answer{member, m.ask(ctx, member)} })
	}
	go func() { all.Wait(); cancel() }()

	reports, awaited, briefly := make([]report, len(m.members)), slices.Clone(m.members), time.After(absentTimeout)
	for slices.ContainsFunc(awaited, func(n site.Node) bool { return briefly != nil || n == m.config.Node || !m.absent(n.Index, reports) }) {
		select {
		case a := <-answers:
			reports[a.from.Index], awaited = a.report, slices.DeleteFunc(awaited, func(n site.Node) bool { return n == a.from })
			if a.State == led && !slices.Contains(spoiled, a.from) && !m.unseated() {
				cancel()
			}
		case <-briefly:
			briefly = nil
		}
	}
	return reports
}

// ask returns a member's report. One that has a leader counts only while it proves that, since an etcd that hangs in a
// write never forgets its leader.
func (m *Member) ask(ctx context.Context, member site.Node) report {
	if member == m.config.Node {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.before
	}
	asked := time.Now()
	r, err := readReport(m.request(ctx, http.MethodGet, member, reportPath))
	if err == nil || !errors.Is(ctx.Err(), context.Canceled) {
		m.seats[member.Index].refusesUs.Store(errors.Is(err, errNoSeat))
		m.seats[member.Index].attendance.note(asked, err == nil && r.State != silent || errors.Is(err, errNoSeat), m.InQuorum())
	}
	if err != nil || !slices.Contains([]state{waiting, damaged, leaderless, led, inviting}, r.State) || r.State == led && (r.Identity == nil || !r.InQuorum) {
		return report{}
	}
	return r
}

// readReport takes the outcome of a request for a report.
func readReport(body io.ReadCloser, failure error) (r report, err error) {
	if failure != nil {
		return r, failure
	}
	defer func() { _ = body.Close() }()
	err = json.NewDecoder(io.LimitReader(body, 1<<10)).Decode(&r)
	return r, err
}

func (m *Member) copyFrom(ctx context.Context, donor site.Node, id identity, d disk) (at position, err error) {
	err = m.download(ctx, donor, copyPath, func(database io.Reader) (err error) {
		at, err = d.install(id, database)
		return err
	})
	return at, err
}

// download passes a long reply to use, and gives up if the donor stops sending.
func (m *Member) download(ctx context.Context, donor site.Node, path string, use func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyIdle, cancel)
	defer watchdog.Stop()
	body, err := m.request(ctx, http.MethodPost, donor, path)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	return use(watched{body, watchdog})
}

// watched is a reader that holds off a watchdog while it makes progress.
type watched struct {
	io.Reader
	watchdog *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.watchdog.Reset(copyIdle)
	return w.Reader.Read(p)
}

func (m *Member) request(ctx context.Context, method string, to site.Node, path string) (io.ReadCloser, error) {
	return m.requestAt(ctx, method, to.Name(), m.addressOf(ctx, to)+path, m.signature())
}

func (m *Member) requestAt(ctx context.Context, method, member, addrAndPath string, header http.Header) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+addrAndPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.Header.Set(addresseeHeader, member)
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		if _ = response.Body.Close(); response.StatusCode == http.StatusLocked {
			return nil, errNoSeat
		}
		return nil, fmt.Errorf("%s: %q", response.Status, why)
	}
	return response.Body, nil
}
