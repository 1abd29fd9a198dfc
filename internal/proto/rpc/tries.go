package rpc

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A try of a command that its client has given up may still arrive, after the client has gone on to later commands.
// Obeying it would undo those, or stop another run. So a client numbers its tries, and a member refuses any that a later one has overtaken.

// tryHeader has the client's name and the try's number.
const tryHeader = "Kestrel-Try"

// CommandHeader has a token that is the same in all tries of one command. Control obeys only the first that succeeds.
const CommandHeader = "Kestrel-Command"

// tokenKey marks a context that has a command's token.
type tokenKey struct{}

// AsOneCommand returns a context in which a call that is made again counts as a repeat of the first.
func AsOneCommand(ctx context.Context) context.Context {
	if ctx.Value(tokenKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, tokenKey{}, rand.Text())
}

// clientsKept is the fewest clients whose newest try a member remembers.
const clientsKept = 4096

// commandKey marks the context of a call that is a command.
type commandKey struct{}

// discardOnClose keeps the kernel from delivering a request after its caller has given it up, or has exited.
func discardOnClose(conn net.Conn) {
	if secured, is := conn.(*tls.Conn); is {
		if tcp, is := secured.NetConn().(*net.TCPConn); is {
			_ = tcp.SetLinger(0) // fails only once it is closed
		}
	}
}

// tries numbers one client's tries of commands.
type tries struct {
	client string
	last   atomic.Uint64
}

func newTries() *tries { return &tries{client: rand.Text()} }

func (t *tries) number(request *http.Request) {
	request.Header.Set(tryHeader, fmt.Sprint(t.client, " ", t.last.Add(1)))
}

// RefusingLateTries makes the body of a request unreadable if a later try of the same client has come by its end.
func RefusingLateTries(next http.Handler) http.Handler {
	seen := &newestTries{recent: map[string]uint64{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &tryBody{ReadCloser: r.Body, seen: seen}
		if _, err := fmt.Sscanf(r.Header.Get(tryHeader), "%32s %d", &body.client, &body.number); err == nil {
			r = r.WithContext(r.Context())
			r.Body = body
		}
		next.ServeHTTP(w, r)
	})
}

type tryBody struct {
	io.ReadCloser
	seen   *newestTries
	client string
	number uint64
}

func (b *tryBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF && !b.seen.admit(b.client, b.number) {
		return n, ErrNotLeader // a client that still waits for this try makes another
	}
	return n, err
}

// newestTries is the highest number of each client, in two generations.
type newestTries struct {
	mu            sync.Mutex
	recent, older map[string]uint64
}

func (n *newestTries) admit(client string, number uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if number < max(n.recent[client], n.older[client]) {
		return false
	}
	if len(n.recent) >= clientsKept {
		n.recent, n.older = map[string]uint64{}, n.recent
	}
	n.recent[client] = number
	return true
}
