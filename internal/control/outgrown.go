package control

// A leader raises a site whose version is older than any that its program speaks, and all nodes of earlier programs then
// end. That must not happen to a site that is running, just because one control node was given the wrong program.

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// earlierNodesCallWithin is longer than any node's period of heartbeats. Nodes that have no leader try every member.
const earlierNodesCallWithin = 3 * time.Second

// earlierNodes is what a member that does not lead has heard from nodes with earlier programs.
type earlierNodes struct {
	last atomic.Pointer[string] // the address of the last that called
}

// note takes a node's request.
func (e *earlierNodes) note(r *http.Request) {
	if rpc.SpeaksOf(r).Newest < siteversion.Spoken().Newest {
		e.last.Store(new(r.RemoteAddr))
	}
}

// checkStopped is called before a ledger at a site version is opened. If that will raise the version, it first listens for
// nodes with earlier programs, and fails if there is one.
func (e *earlierNodes) checkStopped(ctx context.Context, at siteversion.Version) error {
	spoken := siteversion.Spoken()
	if !spoken.HasOutgrown(at) {
		return nil
	}
	e.last.Store(nil)
	pace.Sleep(ctx, earlierNodesCallWithin)
	if from := e.last.Load(); from != nil {
		return fmt.Errorf("a node at %s still runs an earlier program, so the ledger is left as it is: %w", *from, spoken.Check(at))
	}
	return ctx.Err()
}
