package rpc

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// line is a prototype. It makes HTTP/1.1 calls in the caller's own goroutine, with one write and one read, on
// connections that it keeps. A call that times out loses its connection, so a slow leader would get a handshake for each.
type line struct {
	dial func(ctx context.Context, addr string) (net.Conn, error)
	mu   sync.Mutex
	idle map[string][]*lineConn
}

type lineConn struct {
	net.Conn
	reader *bufio.Reader
	out    bytes.Buffer
}

func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	var c *lineConn
	l.mu.Lock()
	if idle := l.idle[r.URL.Host]; len(idle) > 0 {
		c, l.idle[r.URL.Host] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	l.mu.Unlock()
	if c == nil {
		conn, err := l.dial(r.Context(), r.URL.Host)
		if err != nil {
			return nil, err
		}
		c = &lineConn{Conn: conn, reader: bufio.NewReader(conn)}
	}
	stop := context.AfterFunc(r.Context(), func() { _ = c.SetDeadline(time.Unix(1, 0)) })
	response, err := c.exchange(r)
	if !stop() || err != nil {
		_ = c.Close()
		return response, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle[r.URL.Host] = append(l.idle[r.URL.Host], c)
	return response, nil
}

func (c *lineConn) exchange(r *http.Request) (*http.Response, error) {
	c.out.Reset()
	if err := r.Write(&c.out); err != nil {
		return nil, err
	}
	if _, err := c.Write(c.out.Bytes()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, r)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
