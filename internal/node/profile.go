package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/profiler"
)

// startProfile takes a CPU profile of the process's whole life, into a folder, if one is given.
func (e Env) startProfile(dir string) (stop func() error, err error) {
	if dir == "" {
		return func() error { return nil }, nil
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	f, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s-%d.pprof", e.Node.Name(), e.Boot)))
	if err != nil {
		return nil, err
	}
	finish, err := profiler.Start()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return func() error { return errors.Join(finish(f), f.Close()) }, nil
}

// profileSocket is in the abstract namespace, so it opens no port and leaves no file behind.
func profileSocket(s *site.Site, n site.Node) string {
	dir, _ := filepath.EvalSymlinks(s.Dir) // a site with no folder here has no node here either
	return fmt.Sprintf("@kestrel-%x-%s", sha256.Sum224([]byte(dir)), n.Name())
}

// profileReply is the answer to a request for a profile. The request is just the profile's duration.
type profileReply struct {
	Profile []byte
	Refusal string
}

// serveProfiles takes profiles on request, for this user and root on this machine, until stop is called.
func (e Env) serveProfiles() (stop func()) {
	listener, err := net.Listen("unix", profileSocket(e.Site, e.Node))
	if err != nil {
		e.Log.Warn("cannot offer profiles", "error", err)
		return func() {}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				var taken bytes.Buffer
				var reply profileReply
				if err := takeProfile(conn.(*net.UnixConn), &taken); err != nil {
					reply.Refusal = err.Error()
				}
				reply.Profile = taken.Bytes()
				_ = errors.Join(gob.NewEncoder(conn).Encode(reply), conn.Close()) // the caller may have left
			}()
		}
	}()
	return func() { _ = listener.Close() } // it holds nothing
}

func takeProfile(conn *net.UnixConn, to io.Writer) error {
	var peer *unix.Ucred
	var length time.Duration
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { peer, _ = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	}
	if err != nil || peer == nil || peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		return errors.New("only root and the user that runs the node may profile it")
	}
	if err := gob.NewDecoder(conn).Decode(&length); err != nil {
		return err
	}
	finish, err := profiler.Start()
	if err != nil {
		return fmt.Errorf("it is being profiled already, on request or under KESTREL_PROFILE: %w", err)
	}
	// The read ends early if the caller leaves.
	if conn.SetReadDeadline(time.Now().Add(length)) == nil {
		_, _ = conn.Read(make([]byte, 1))
	}
	return finish(to)
}

// Profile takes a CPU profile of a node that runs on this machine, and of its judging processes, in pprof's format.
func Profile(ctx context.Context, s *site.Site, n site.Node, length time.Duration) ([]byte, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", profileSocket(s, n))
	if err != nil {
		return nil, fmt.Errorf("%s does not run on this machine; give the command on its own", n.Name())
	}
	defer func() { _ = conn.Close() }() // the reply has been read
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var reply profileReply
	sendErr := gob.NewEncoder(conn).Encode(length) // a refusal can come first
	if err := gob.NewDecoder(conn).Decode(&reply); err != nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("%s gave no profile: %w", n.Name(), errors.Join(sendErr, err)))
	} else if reply.Refusal != "" {
		return nil, fmt.Errorf("%s: %s", n.Name(), reply.Refusal)
	}
	return reply.Profile, nil
}
