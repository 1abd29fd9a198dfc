package quorum

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"valmont.example/kestrel/internal/transport/credentials"
)

// The peer port carries etcd's own traffic and these calls.
const (
	reportPath    = "/kestrel/v1/report"
	copyPath      = "/kestrel/v1/copy"
	doubtPath     = "/kestrel/v1/doubt"
	confirmedPath = "/kestrel/v1/confirmed"
	seedPath      = "/kestrel/v1/seed/" // followed by the caller's name

	// barrierTimeout is short, because a donor whose leader has just died would
	// otherwise keep the caller waiting for a proposal that was lost.
	barrierTimeout = 3 * time.Second
)

// servePeers opens the peer port, to nodes only.
func (m *Member) servePeers(d disk) (stop func(), err error) {
	listener, err := m.listen(m.config.Node.ExtraAddr(), m.config.Credentials.ServerTLS())
	if err != nil {
		return nil, fmt.Errorf("peer port: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(m.answer(d)) })
	mux.HandleFunc("POST "+copyPath, m.serveCopy)
	mux.HandleFunc("POST "+seedPath+"{member}", m.serveSeed)
	mux.HandleFunc("POST "+doubtPath, func(http.ResponseWriter, *http.Request) { m.doubted.Ask() })
	mux.HandleFunc("GET "+confirmedPath, func(w http.ResponseWriter, _ *http.Request) {
		if m.config.Confirmed == nil || !m.config.Confirmed() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("POST "+rafthttp.RaftSnapshotPrefix, func(w http.ResponseWriter, r *http.Request) { m.serveSnapshot(d, w, r) })
	mux.HandleFunc("/", m.serveRaft)
	seated := m.seated(mux)
	server := &http.Server{
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, hangUpKey{}, conn.Close)
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if credentials.Peer(r.TLS).Role != credentials.Node {
				http.Error(w, "this port is for control members", http.StatusForbidden)
				return
			}
			if meant, own := r.Header.Get(addresseeHeader), m.config.Node.Name(); meant != "" && meant != own {
				http.Error(w, "this is "+own+", and not "+meant, http.StatusMisdirectedRequest)
				return
			}
			seated.ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: time.Minute,
		ErrorLog:          slog.NewLogLogger(m.config.Log.Handler(), slog.LevelWarn),
	}
	go func() { _ = server.Serve(listener) }() // ends only when closed
	return func() {
		_ = server.Close()
		_ = listener.Close()
	}, nil
}

// tell sets what peers are told until the server next starts.
func (m *Member) tell(r report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.before, m.server = r, nil
}

// answer is what other members are told. They would wait for this one to act on its report, so if it cannot act it tells
// them to take it for silent.
func (m *Member) answer(d disk) (r report) {
	if !m.lacksRoom.Load() && !m.unseated() && (m.InQuorum() || !m.pulse.stopped()) {
		r = m.report(d)
	}
	r.Address, r.Absent = m.config.Node.ExtraAddr(), m.absentees()
	_, r.SlowestSync = m.pulse.times()
	return r
}

// report says what this member is doing. Without a leader its log does not grow, so the log's end can be read from the
// disk.
func (m *Member) report(d disk) report {
	m.mu.Lock()
	before, server := m.before, m.server
	m.mu.Unlock()
	if server == nil {
		return before
	}
	if server.Lead() != 0 {
		return report{State: led, Identity: before.Identity, Shrinking: m.shrinking.Load(), InQuorum: m.InQuorum()}
	}
	log, err := d.read()
	if err != nil {
		return report{State: silent}
	}
	return report{State: leaderless, Log: log.end, Term: log.term, Identity: before.Identity, age: before.age}
}

func (m *Member) serveRaft(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	raft, server := m.raft, m.server
	m.mu.Unlock()
	if raft == nil {
		panic(http.ErrAbortHandler) // to etcd, a member that is still rejoining is simply down
	}
	defer func() {
		select {
		case <-server.StoppingNotify():
			if recover() != nil { // etcd's way to drop a message that comes while it stops
				panic(http.ErrAbortHandler)
			}
		default:
		}
	}()
	raft.ServeHTTP(w, r)
}

// serveCopy sends this member's database, as of a barrier that it commits first.
// The caller is not voting, so the barrier proves a live quorum without it, and
// follows every entry that the caller acknowledged in any earlier life.
func (m *Member) serveCopy(w http.ResponseWriter, r *http.Request) {
	server := m.running()
	if server == nil {
		http.Error(w, "not running", http.StatusServiceUnavailable)
		return
	}
	m.donating.RLock()
	begun := sync.OnceFunc(m.donating.RUnlock)
	defer begun()
	ctx, cancel := context.WithTimeout(r.Context(), barrierTimeout)
	defer cancel()
	if _, err := server.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(barrierKey)}); err != nil {
		http.Error(w, "no live quorum: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	server.KV().Commit()
	snapshot := server.Backend().Snapshot()
	begun()
	defer func() { _ = snapshot.Close() }()
	w.Header().Set("Content-Length", strconv.FormatInt(snapshot.Size(), 10))
	// An open snapshot pins the database's pages, so a hung caller must not keep it.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(copyIdle + time.Duration(snapshot.Size()>>20)*time.Second))
	if _, err := snapshot.WriteTo(w); err != nil {
		m.config.Log.Warn("could not send the state to a rejoining member", "err", err)
	}
}
