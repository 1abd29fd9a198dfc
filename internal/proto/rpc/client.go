package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os/user"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// Patience is how long a call keeps trying. It outlasts an election, and still lets a user learn that control is
	// down.
	Patience = 15 * time.Second
	// firstTimeout is the time allowed for a call's first try. It is short so that a hung member costs little, and
	// doubles after every two hung tries so that a slow leader is heard in the end.
	firstTimeout = 2 * time.Second
	retryPause   = 100 * time.Millisecond
	// A site of more than crowdFrom nodes pauses for longer.
	crowdFrom, longestCrowdPause = 100, 2 * time.Second
	// A node pings a member that has been quiet for pingAfter, and drops the connection after as long again.
	pingAfter = 3 * time.Second

	// NodeProtocol names HTTP/2 in a TLS handshake. Nodes call with it, and users need not.
	NodeProtocol = "h2"
)

// Client makes calls to whichever control member leads. A call tries the members
// until one answers as leader; after 15 s, or when its context ends, it returns
// ErrUnavailable. A Client is safe for concurrent use.
type Client struct {
	members   []site.Node
	leader    atomic.Int64 // index in members of the best guess
	http      *http.Client
	user      string
	addresses addresses
	tries     *tries
	answered  atomic.Pointer[time.Time] // by a leader, or when the client was made
	notice    atomic.Pointer[siteversion.Notice]
	// crowdPause is the most that a node of a large site adds to retryPause. Thousands of nodes that all tried every
	// member ten times a second would leave the members no time to elect a leader.
	crowdPause time.Duration
}

// NewClient returns a client of the site's control nodes. It connects from the
// address of the node from, which is zero for users.
func NewClient(s *site.Site, creds *credentials.Set, from site.Node) *Client {
	c := &Client{members: s.Of(site.Control), tries: newTries()}
	c.answered.Store(new(time.Now()))
	var protocols []string
	dial := link.DialTLS
	transport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			// The transport lets a dial outlive the request that began it.
			ctx, cancel := context.WithTimeout(ctx, Patience)
			defer cancel()
			config := creds.ClientTLS()
			config.NextProtos = protocols
			conn, err := dial(ctx, from, addr, config)
			if err == nil {
				discardOnClose(conn)
			}
			return conn, err
		},
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     time.Minute,
	}
	if from.Role != "" {
		// A node's calls share one connection to a member, which outlives a call that times out. Otherwise a slow
		// leader would get a new handshake for every late answer, and on a large site it would never catch up.
		protocols, transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = []string{NodeProtocol}, true, 1
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
		// That one connection must not wait out TCP's backoff after a cut, or control would take the node for silent.
		dial = link.DialTLSWithoutBackoff
		c.crowdPause = min(time.Duration(max(len(s.Nodes)-crowdFrom, 0))*time.Millisecond, longestCrowdPause)
	} else if u, err := user.Current(); err == nil {
		c.user = url.PathEscape(u.Username)
	}
	c.http = &http.Client{Transport: transport}
	return c
}

// Close drops the connections that no call is using.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Silence is how long no leader has answered this client.
func (c *Client) Silence() time.Duration { return time.Since(*c.answered.Load()) }

// Tell makes a call that has no reply.
func Tell[Request any](ctx context.Context, c *Client, to Call[Request, None], request Request) error {
	_, err := Do(ctx, c, to, request, 0)
	return err
}

// Command makes a call that is confirmed only once it is on the stores. It repeats it
// for a while, so that stores which are slow or restarting do not fail it.
func Command[Request, Reply any](ctx context.Context, c *Client, to Call[Request, Reply], request Request, wait time.Duration) (Reply, error) {
	return CommandWithin(ctx, c, to, request, wait, Patience)
}

// CommandWithin is Command, with its own limit on the repeats.
func CommandWithin[Request, Reply any](ctx context.Context, c *Client, to Call[Request, Reply], request Request, wait, limit time.Duration) (Reply, error) {
	ctx = AsOneCommand(ctx)
	for giveUp := time.Now().Add(limit); ; {
		reply, err := Do(ctx, c, to, request, wait)
		if !errors.Is(err, ErrNotReady) || time.Now().After(giveUp) || !pace.Sleep(ctx, 5*retryPause) {
			return reply, err
		}
	}
}

// Do makes a call, which the leader may hold for as long as wait.
func Do[Request, Reply any](ctx context.Context, c *Client, to Call[Request, Reply], request Request, wait time.Duration) (Reply, error) {
	var reply Reply
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	var effect *Effect
	if to.Access.IsCommand() {
		effect, ctx = EffectOf(ctx), context.WithValue(ctx, commandKey{}, true)
	}
	if body, err = pace.Awake(func() ([]byte, error) { return c.send(ctx, to.Path, body, wait, effect) }); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply, fmt.Errorf("reply to %s: %w", to.Path, err)
	}
	return reply, nil
}

// send tries the members in turn until a leader accepts or refuses the request. It records the outcome of each try in
// effect, unless that is nil.
func (c *Client) send(caller context.Context, path string, body []byte, wait time.Duration, effect *Effect) ([]byte, error) {
	if len(c.members) == 0 {
		return nil, fmt.Errorf("%w: the site has no control node", ErrUnavailable)
	}
	ctx, cancel := context.WithTimeout(caller, Patience)
	defer cancel()
	timeout := firstTimeout
	hung := 0
	followers := map[string]bool{} // the members that have answered that they do not lead
	for try := 1; ; try++ {
		at := c.leader.Load()
		reply, hint, did, err := c.post(ctx, c.members[at], path, body, wait+timeout)
		if effect.note(path, did); errors.Is(err, ErrNoSuchCall) || errors.Is(err, ErrForbidden) {
			if c.onlyFollows(ctx, at) {
				err = ErrNotLeader
			}
		}
		var refusal *Error
		if err == nil || errors.As(err, &refusal) && !errors.Is(err, ErrNotLeader) {
			c.answered.Store(new(time.Now()))
			return reply, err
		}
		if errors.Is(err, ErrNotLeader) {
			followers[c.members[at].Name()] = true
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			hung++
			timeout = firstTimeout << (hung / 2)
		}
		// A caller with a short deadline must not find the same hung member next time.
		if !errors.Is(caller.Err(), context.Canceled) {
			c.leader.CompareAndSwap(at, c.after(at, hint, try))
		}
		if try%len(c.members) == 0 {
			pace.Sleep(ctx, retryPause+c.crowdPause/2+rand.N(c.crowdPause/2+1))
		}
		if caller.Err() != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, caller.Err())
		}
		if ctx.Err() != nil && len(followers) > 0 {
			return nil, fmt.Errorf("%w after %v; %d of the %d control nodes run and do not lead (%s). Start the others, and see docs/control-quorum.md if this lasts a minute",
				ErrUnavailable, Patience, len(followers), len(c.members), strings.Join(slices.Sorted(maps.Keys(followers)), ", "))
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("%w after %v; is the cluster up? (%s: %v)", ErrUnavailable, Patience, c.members[at].Name(), err)
		}
	}
}

// statusPath is a call that every version of Kestrel has, that anyone may make, and that only a leader accepts.
const statusPath = "/v1/status"

// onlyFollows reports whether a member says that it does not lead, or another member leads. A member with an old program
// refuses a call or a role that it does not know, even if it only follows.
func (c *Client) onlyFollows(ctx context.Context, at int64) bool {
	for i := range c.members {
		to := c.members[(int(at)+i)%len(c.members)]
		if _, _, _, err := c.post(ctx, to, statusPath, []byte("{}"), firstTimeout); err == nil {
			return i > 0
		} else if i == 0 && errors.Is(err, ErrNotLeader) {
			return true
		}
	}
	return false
}

// after is the member to try next. It follows a hint, but not always, so that
// members with stale hints cannot keep a caller from the true leader.
func (c *Client) after(at int64, hint string, try int) int64 {
	hinted := int64(slices.IndexFunc(c.members, func(n site.Node) bool { return n.Name() == hint }))
	if hinted >= 0 && try%(2*len(c.members)) < len(c.members) {
		return hinted
	}
	return (at + 1) % int64(len(c.members))
}

// post makes one attempt. It returns the reply or the member's hint about the leader, and what the attempt is known to
// have done.
func (c *Client) post(ctx context.Context, to site.Node, path string, body []byte, timeout time.Duration) (reply []byte, hint string, did outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	addr := c.addresses.of(to)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, "", refused, err
	}
	request.Header.Set("Content-Type", "application/json")
	StateSpoken(request)
	if c.user != "" {
		request.Header.Set(UserHeader, c.user)
	}
	if user, ok := ctx.Value(behalfKey{}).(string); ok {
		request.Header.Set(UserHeader, url.PathEscape(user))
	}
	if ctx.Value(commandKey{}) != nil {
		c.tries.number(request)
	}
	if token, ok := ctx.Value(tokenKey{}).(string); ok {
		request.Header.Set(CommandHeader, token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		if c.addresses.failed(to, addr); connected.Load() {
			did = unknown
		}
		return nil, "", did, err
	}
	defer func() { _ = response.Body.Close() }()
	c.hearNotice(response.Header)
	c.addresses.hearAll(c.members, response.Header)
	reply, err = io.ReadAll(response.Body)
	switch {
	case err != nil:
		return nil, "", unknown, err
	case response.StatusCode == http.StatusOK && response.Header.Get(UnchangedHeader) == ByAnyTry:
		return reply, "", unchangedByAnyTry, nil
	case response.StatusCode == http.StatusOK && response.Header.Get(UnchangedHeader) != "":
		return reply, "", unchanged, nil
	case response.StatusCode == http.StatusNoContent:
		return []byte("null"), "", changed, nil
	case response.StatusCode == http.StatusOK:
		return reply, "", changed, nil
	}
	refusal := &Error{status: response.StatusCode}
	if json.Unmarshal(reply, refusal) != nil || refusal.Code == "" {
		refusal = ErrInvalid.With("%s answers %s to %s", to.Name(), response.Status, path)
		if response.StatusCode == http.StatusNotFound {
			refusal = ErrNoSuchCall.With("%s runs an earlier version of Kestrel, which does not know the call %s", to.Name(), path)
		}
	}
	hint = response.Header.Get(LeaderHeader)
	if refusal.OutcomeUnknown {
		did = unknown
	}
	return nil, hint, did, refusal
}

type behalfKey struct{}

// OnBehalfOf names the user at the keyboard in the calls that are made with the context.
func OnBehalfOf(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, behalfKey{}, user)
}
