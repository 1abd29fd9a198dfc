package host

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"

	"valmont.example/kestrel/internal/site"
)

// lifeline is a connection to a readout on which nothing is sent. A firewall that rejects answers a packet just as a machine
// does whose process is dead. But a firewall only answers, while the end of a process closes every connection unasked.
type lifeline struct {
	to     site.Node
	hangUp context.CancelFunc
	// unclosed means that it was opened, and that the readout has not closed it. over means that it is of no more use.
	unclosed, over atomic.Bool
}

// newLifeline opens one in the background.
func newLifeline(ctx context.Context, to site.Node, open func(context.Context) (io.Reader, error)) *lifeline {
	l := &lifeline{to: to}
	ctx, l.hangUp = context.WithCancel(ctx)
	go func() {
		defer l.over.Store(true)
		defer l.hangUp()
		if conn, err := open(ctx); err == nil {
			l.unclosed.Store(true)
			_, err = conn.Read(make([]byte, 1))
			l.unclosed.Store(!errors.Is(err, io.EOF)) // the kernel's probes may have been rejected too
		}
	}()
	return l
}

// belies reports whether a failure to connect says that the readout's process is gone, though it has not closed this.
func (l *lifeline) belies(to site.Node, err error) bool {
	return l != nil && l.to == to && l.unclosed.Load() && errors.Is(err, syscall.ECONNREFUSED)
}
