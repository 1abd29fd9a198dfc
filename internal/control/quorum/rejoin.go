package quorum

import (
	"context"
	"encoding/json"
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
	for ctx.Err() == nil {
		reports := m.survey(ctx)
		next := decide(m.config.Node.Index, reports)
		if next != last {
			m.config.Log.Info(string(next), "members", fmt.Sprint(reports))
			last = next
		}
		switch next {
		case useOwnDisk:
			return m.useOwnDisk(d, reports)
		case copyState:
			i := slices.IndexFunc(reports, func(r report) bool { return r.State == led })
			donor, id := m.members[i], reports[i].Identity
			if err := id.fits(m.members); err != nil {
				return err
			}
			copied, err := m.copyFrom(ctx, donor, *id, d)
			if err == nil {
				m.tell(report{State: leaderless, Log: copied, Identity: id})
				return nil
			}
			m.config.Log.Warn("could not copy the quorum's state", "from", donor.Name(), "err", err)
			pace.Sleep(ctx, copyPause)
		}
		pace.Sleep(ctx, surveyPause)
	}
	return nil
}

// useOwnDisk joins the cluster of the newest log, or founds one if there is none.
func (m *Member) useOwnDisk(d disk, reports []report) error {
	own := reports[m.config.Node.Index]
	id := slices.MaxFunc(reports, func(a, b report) int { return a.Log.compare(b.Log) }).Identity
	if id == nil {
		founded, err := newIdentity(m.members)
		if err != nil {
			return err
		}
		id = &founded
	}
	if own.Identity != nil && own.Identity.Cluster != id.Cluster {
		return fmt.Errorf("%s is from another ledger than the other members have: move it away", d.config.DataDir)
	}
	if err := id.fits(m.members); err != nil {
		return err
	}
	m.tell(report{State: leaderless, Log: own.Log, Identity: id})
	if own.Log == (position{}) {
		return d.found(*id)
	}
	return nil
}

// survey asks all members for their reports at once. It stops early on hearing of
// a leader, so that a hung member does not delay a copy.
func (m *Member) survey(ctx context.Context) []report {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	reports := make([]report, len(m.members))
	var all sync.WaitGroup
	for i, member := range m.members {
		all.Go(func() {
			if reports[i] = m.ask(ctx, member); reports[i].State == led {
				cancel()
			}
		})
	}
	all.Wait()
	return reports
}

func (m *Member) ask(ctx context.Context, member site.Node) report {
	if member == m.config.Node {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.before
	}
	body, err := m.request(ctx, http.MethodGet, member, reportPath)
	if err != nil {
		return report{}
	}
	defer func() { _ = body.Close() }()
	var r report
	if json.NewDecoder(io.LimitReader(body, 1<<10)).Decode(&r) != nil ||
		!slices.Contains([]state{waiting, damaged, leaderless, led}, r.State) || r.State == led && r.Identity == nil {
		return report{}
	}
	return r
}

func (m *Member) copyFrom(ctx context.Context, donor site.Node, id identity, d disk) (position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyIdle, cancel)
	defer watchdog.Stop()
	body, err := m.request(ctx, http.MethodPost, donor, copyPath)
	if err != nil {
		return position{}, err
	}
	defer func() { _ = body.Close() }()
	return d.install(id, watched{body, watchdog})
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
	request, err := http.NewRequestWithContext(ctx, method, "https://"+to.ExtraAddr()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		_ = response.Body.Close()
		return nil, fmt.Errorf("%s: %q", response.Status, why)
	}
	return response.Body, nil
}
