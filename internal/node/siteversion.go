package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

// versionNotes is what a node's folder says of the site's version.
type versionNotes struct {
	found  siteversion.Notice                 // when the node started
	due    atomic.Pointer[siteversion.Notice] // to be noted; nil until control has given one
	usable atomic.Int64                       // see Env.SiteVersion
}

// SiteVersion is the version whose formats and messages this node may write. It is never ahead of the site, but it can be
// behind: it is the oldest that the program speaks until control has given a later one, and that is noted in the node's folder.
func (e Env) SiteVersion() siteversion.Version {
	oldest := siteversion.Spoken().Oldest
	if e.notes == nil {
		return oldest
	}
	return max(oldest, siteversion.Version(e.notes.usable.Load()))
}

// knownVersion is the latest that the node knows of the site's version, from control or from its own folder.
func (e Env) knownVersion() siteversion.Notice {
	if e.notes == nil {
		return siteversion.Notice{}
	}
	told, found := e.Control.Notice(), e.notes.found
	if told.Version == 0 || told.Ledger == found.Ledger && told.Version < found.Version {
		return found
	}
	return told
}

// KeepNote notes in a folder what control has said of the site's version, unless that is what was last written.
func (e Env) KeepNote(folder string, written *siteversion.Notice) {
	if due := e.notes.due.Load(); due != nil && *due != *written && siteversion.WriteNote(folder, *due) == nil { // else the next call tries again
		*written = *due
	}
}

// keepOwnNote is KeepNote for the node's own folder. The node may then use that version.
func (e Env) keepOwnNote(written *siteversion.Notice) {
	e.KeepNote(e.Dir, written)
	e.notes.usable.Store(int64(written.Version))
}

// CheckVersion must be called before a role opens its files. It fails if the node's folder is of a later site version than
// this program speaks. It then sends one heartbeat, so that control names the node.
//
// If the folder is of an earlier version than the program speaks, the node waits for control's leader. One of an earlier program
// refuses it, and the files stay as they are. One that accepts it has raised the site's version, while this node was away or
// the whole site was stopped. Control nodes and stores go on without an answer, since there may be no leader without them.
func (e Env) CheckVersion(ctx context.Context) error {
	spoken, found := siteversion.Spoken(), e.notes.found
	mismatch := spoken.Check(found.Version)
	if mismatch == nil {
		return nil
	}
	for try := 0; ; try++ {
		err := e.introduce(ctx)
		told := e.Control.Notice().Version
		switch {
		case !spoken.HasOutgrown(found.Version) || spoken.Check(told) != nil || errors.Is(err, rpc.ErrSiteVersion):
			return fmt.Errorf("%s cannot start: %w (the version is noted in %s)", e.Node.Name(), mismatch, filepath.Join(e.Dir, found.FileName()))
		case told != 0 || err == nil || errors.Is(err, rpc.ErrConflict) || e.Node.Role == site.Control || e.Node.Role == site.Store:
			return nil
		case try == 0:
			e.Log.Info("waiting for control, because this node's files are of an earlier site version", "version", found.Version, "err", err)
		}
		if pace.Sleep(ctx, HeartbeatPeriod(e.Node.Role, len(e.Site.Nodes))); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (e Env) introduce(ctx context.Context) error {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, listed := e.Site.At(e.Node)
	return e.Control.Introduce(ctx, nodeapi.Heartbeat{Node: e.Node, Boot: e.Boot, Program: program.ID(), Spare: !listed, Opening: e.Node.Role == site.Readout})
}

// followNotice is called after each heartbeat. It fails if control has told of a site version that this program does not
// speak. A folder of another site gets no note unless control has accepted the node, so that it can go back to its own.
func (e Env) followNotice(accepted bool) error {
	told := e.Control.Notice()
	if e.notes != nil && told.Version != 0 && (accepted || told.Ledger == e.notes.found.Ledger) {
		e.notes.due.Store(&told)
	}
	if err := siteversion.Spoken().Check(told.Version); err != nil {
		return fmt.Errorf("%s cannot join: %w", e.Node.Name(), err)
	}
	return nil
}

// AdmitPeer refuses a connection from a node that does not speak the site's version. Control refuses that node too, but
// builders and dispatchers do not need control in order to work.
func (e Env) AdmitPeer(hello wire.Hello) error {
	if !hello.Speaks.Meets(siteversion.Spoken()) {
		return fmt.Errorf("%s speaks %v, and this node %v", hello.From, hello.Speaks, siteversion.Spoken())
	}
	known := e.knownVersion().Version
	if siteversion.Spoken().HasOutgrown(known) { // control has raised it, or this node would not run
		known = siteversion.Spoken().Oldest
	}
	return hello.Speaks.Check(known)
}
