package quorum

// Raft knows a member by its ID alone. A machine that was replaced, and boots again with its old site file, has the same
// ID as its successor. If both took part they would vote twice, and acknowledge entries for each other.
//
// So each member gives every other member's *seat* to one address at a time, and refuses calls from any other. The address
// in its own site file may always take the seat. Another may too, since a member moves before the others get the new file,
// but only while no rival answers. A machine that has lost its seat has missed entries that were acknowledged in its name,
// so it must rejoin like one with an old disk. A machine that any member refuses takes no part at all.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// These headers say who makes one of Kestrel's calls on the peer port. etcd's calls have headers of their own.
	senderHeader, senderAddressHeader, rejoiningHeader = "Kestrel-From", "Kestrel-From-Address", "Kestrel-Rejoining"

	// rivalTimeout is well below surveyTimeout, since the caller waits meanwhile.
	rivalTimeout = time.Second
	// seatKeptFor is how long a rival's answer counts, so that a restart or a pause does not cost it the seat.
	seatKeptFor = 30 * time.Second
)

var errNoSeat = errors.New("another machine runs as this member")

// sender is the machine that has made a call.
type sender struct {
	member    site.Node // as this member's site file has it
	addr      string    // of its peer port, as its own site file has it
	rejoining bool
}

// seat is what this member knows of the machines that run as one other member.
type seat struct {
	refusesUs  atomic.Bool // that member has given this one's seat to another machine
	attendance attendance

	mu         sync.Mutex
	addr       string
	tenure     context.Context
	end        context.CancelFunc
	ousted     map[string]bool
	defendedAt time.Time
}

// senderOf finds which member a call is from, if it names one.
func (m *Member) senderOf(r *http.Request) (_ sender, found bool) {
	name, addr := r.Header.Get(senderHeader), r.Header.Get(senderAddressHeader)
	if peer, err := url.Parse(r.Header.Get("X-PeerURLs")); err == nil && peer.Host != "" {
		if id := m.ask(r.Context(), m.config.Node).Identity; id != nil {
			for member, number := range id.Members {
				if strconv.FormatUint(number, 16) == r.Header.Get("X-Server-From") {
					name, addr = member, peer.Host
				}
			}
		}
	}
	at := slices.IndexFunc(m.members, func(n site.Node) bool { return n.Name() == name })
	if at < 0 || addr == "" {
		return sender{}, false
	}
	return sender{m.members[at], addr, r.Header.Get(rejoiningHeader) == "true"}, true
}

// signature returns the headers by which senderOf knows this machine.
func (m *Member) signature() http.Header {
	self := m.config.Node
	return http.Header{senderHeader: {self.Name()}, senderAddressHeader: {self.ExtraAddr()}, rejoiningHeader: {strconv.FormatBool(m.running() == nil)}}
}

// claim gives a machine the seat if it may have it. The context ends when the machine loses the seat. answers reports
// whether a machine other than the sender runs as the member at an address.
func (s *seat) claim(from sender, answers func(addr string) bool) (context.Context, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refusal := fmt.Errorf("another machine than %s runs as %s", from.addr, from.member.Name())
	if listed, holder := from.member.ExtraAddr(), s.addr; from.addr != holder && from.addr != listed {
		s.mu.Unlock() // the holder's calls must not wait
		defended := answers(listed) || holder != "" && holder != listed && answers(holder)
		if s.mu.Lock(); defended {
			s.defendedAt = time.Now()
		}
		if time.Since(s.defendedAt) < seatKeptFor || s.addr != holder && s.addr != from.addr {
			return nil, refusal
		}
	}
	if from.addr == s.addr {
		return s.tenure, nil
	} else if s.ousted[from.addr] && !from.rejoining {
		return nil, refusal
	}
	if s.addr == "" {
		s.ousted = map[string]bool{}
	} else {
		s.ousted[s.addr] = true
		s.end()
	}
	s.addr = from.addr
	s.tenure, s.end = context.WithCancel(context.Background())
	return s.tenure, nil
}

// hangUpKey is the key, in a request's context, of the function that closes its connection.
type hangUpKey struct{}

// seated serves only machines that have their seats, and ends raft's streams to one that loses it.
func (m *Member) seated(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if from, found := m.senderOf(r); found {
			tenure, err := m.seats[from.member.Index].claim(from, func(addr string) bool { return m.rivalAnswers(from, addr) })
			if err != nil {
				http.Error(w, err.Error(), http.StatusLocked)
				return
			}
			hangUp := r.Context().Value(hangUpKey{}).(func() error)
			defer context.AfterFunc(tenure, func() { _ = hangUp() })()
		}
		next.ServeHTTP(w, r)
	})
}

// rivalAnswers reports whether another machine runs as a sender's member at an address. The sender itself may answer
// there, if two site files spell its host differently. The call is not signed, so it claims no seat. Nor does it end with
// the sender's call, which would pass for the rival's silence.
func (m *Member) rivalAnswers(from sender, addr string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), rivalTimeout)
	defer cancel()
	rival, err := readReport(m.requestAt(ctx, http.MethodGet, from.member.Name(), addr+reportPath, http.Header{}))
	return err == nil && rival.Address != from.addr
}

// unseated reports whether some member refused this machine when it was last asked.
func (m *Member) unseated() bool {
	return slices.ContainsFunc(m.members, func(n site.Node) bool { return m.seats[n.Index].refusesUs.Load() })
}

// keepSeat returns errNoSeat once a member refuses this machine, and nil when ctx ends.
func (m *Member) keepSeat(ctx context.Context) error {
	for turn := 0; pace.Sleep(ctx, watchPause); turn++ {
		limited, cancel := context.WithTimeout(ctx, surveyTimeout)
		m.ask(limited, m.members[turn%len(m.members)])
		if cancel(); m.unseated() {
			return errNoSeat
		}
	}
	return nil
}
