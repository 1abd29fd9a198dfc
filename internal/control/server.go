package control

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
)

// maxReaderBytes bounds the requests that anyone may send, which are all small.
const maxReaderBytes = 4 << 10

// noOrders is the usual reply to a heartbeat. It is sent with no body to the programs that understand that, because
// HTTP/2 then needs one packet and not two.
var noOrders *model.Orders

// server is the HTTP side of a member.
type server struct {
	site   *site.Site
	node   site.Node
	log    *slog.Logger
	hint   func() string          // the member that seems to lead
	leader atomic.Pointer[leader] // nil unless this member leads
	// revoked is the list as this member's last term knew it. A ledger that it recovered may lack some of the names.
	revoked model.Revocations

	began      time.Time
	clockSteps ledger.ClockSteps

	readBack  ReadBack
	callers   callers
	earlier   earlierNodes
	handovers handovers
	witnesses witnesses
	// calls lists all that routes serves. docs/openapi.json is made from it.
	calls []rpc.Signature
}

// caller is who made a request, as the history records it.
type caller struct {
	ctx context.Context
	who string
	// isNode means that the caller holds a node's credentials, which no revocation can end.
	isNode bool
	// canOperate means that its credentials may start and stop runs.
	canOperate bool
	// changed is set once the request has had an effect. For a change of the ledger, that is an entry in the history.
	changed *atomic.Bool
	// idle is set if the ledger knows that no try of the command has had anything to do.
	idle *atomic.Bool
	// token is the same in all tries of one command, or empty. command is that with the call's path, as ledger.Once wants it.
	token, command string
	// speaks has the site versions that a Kestrel program states, which checkProgram compares. It is zero for other callers.
	speaks siteversion.Range
}

func (c caller) speaksSiteVersion() bool { return c.speaks != siteversion.Range{} }

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	route(mux, s, nodeapi.CallHeartbeat, (*leader).heartbeat)
	route(mux, s, nodeapi.CallReportBlocks, (*leader).reportBlocks)
	route(mux, s, nodeapi.CallReportBoards, (*leader).reportBoards)
	route(mux, s, nodeapi.CallStoreSync, (*leader).storeSync)
	route(mux, s, nodeapi.CallMoverSync, (*leader).moverSync)
	route(mux, s, nodeapi.CallLease, (*leader).lease)
	route(mux, s, nodeapi.CallRenew, (*leader).renew)
	route(mux, s, nodeapi.CallCommit, (*leader).commit)
	route(mux, s, nodeapi.CallFail, (*leader).fail)
	route(mux, s, nodeapi.CallTryMenus, (*leader).tryMenus)
	route(mux, s, nodeapi.CallAskHistograms, (*leader).askHistograms)
	route(mux, s, nodeapi.CallReportHistograms, (*leader).reportHistograms)
	route(mux, s, nodeapi.CallRevoked, (*leader).revoked)
	route(mux, s, rpc.BatchOf(nodeapi.CallHeartbeat), inBatch((*leader).heartbeat))
	route(mux, s, rpc.BatchOf(nodeapi.CallStoreSync), inBatch((*leader).storeSync))
	route(mux, s, rpc.BatchOf(nodeapi.CallRevoked), inBatch((*leader).revoked))

	route(mux, s, userapi.CallStatus, (*leader).status)
	route(mux, s, userapi.CallPast, (*leader).past)
	route(mux, s, userapi.CallAlarms, (*leader).pastAlarms)
	route(mux, s, userapi.CallLines, (*leader).lineRates)
	route(mux, s, userapi.CallHistograms, (*leader).runHistograms)
	route(mux, s, userapi.CallMenuHistograms, (*leader).menuHistograms)
	route(mux, s, userapi.CallAcknowledge, (*leader).acknowledge)
	route(mux, s, userapi.CallRuns, (*leader).runs)
	route(mux, s, userapi.CallBlocks, (*leader).blocks)
	route(mux, s, userapi.CallStores, (*leader).stores)
	route(mux, s, userapi.CallMenu, (*leader).menuForReader)
	route(mux, s, userapi.CallMenus, (*leader).menus)
	route(mux, s, userapi.CallRelease, (*leader).release)
	route(mux, s, userapi.CallReleases, (*leader).releases)
	route(mux, s, userapi.CallPayloadRanges, (*leader).payloadRanges)
	route(mux, s, userapi.CallPayloadsOf, (*leader).payloadsOf)
	route(mux, s, userapi.CallLastPayloads, (*leader).lastPayloads)
	route(mux, s, userapi.CallHistory, (*leader).history)
	route(mux, s, userapi.CallNotes, (*leader).getNotes)

	route(mux, s, userapi.CallStartRun, (*leader).startHeard)
	route(mux, s, userapi.CallStopRun, (*leader).stopRun)
	route(mux, s, userapi.CallPutMenu, (*leader).putMenu)
	route(mux, s, userapi.CallPutRelease, (*leader).putRelease)
	route(mux, s, userapi.CallPrepareMenu, (*leader).prepareMenu)
	route(mux, s, userapi.CallSwitchMenu, (*leader).switchMenu)
	route(mux, s, userapi.CallSwitchLines, (*leader).switchLines)
	route(mux, s, userapi.CallMoveBacklog, (*leader).moveBacklog)
	route(mux, s, userapi.CallHoldStageTwo, (*leader).holdStageTwo)
	route(mux, s, userapi.CallFirstRun, (*leader).firstRun)
	route(mux, s, userapi.CallStorePayload, (*leader).storePayload)
	route(mux, s, userapi.CallTryPayload, (*leader).tryPayload)
	route(mux, s, userapi.CallGivePayload, (*leader).givePayload)
	route(mux, s, userapi.CallSetStanding, (*leader).setStanding)
	route(mux, s, userapi.CallOKToStop, (*leader).okToStop)
	route(mux, s, userapi.CallDrain, (*leader).drain)
	route(mux, s, userapi.CallResume, (*leader).resume)
	route(mux, s, userapi.CallForget, (*leader).forget)
	route(mux, s, userapi.CallMoveReadout, (*leader).moveReadout)
	route(mux, s, userapi.CallMaskBoards, (*leader).maskBoards)
	route(mux, s, userapi.CallRevoke, (*leader).shutOut)
	route(mux, s, userapi.CallUpgrade, (*leader).upgrade)
	route(mux, s, userapi.CallFinishUpgrade, (*leader).finishUpgrade)
	route(mux, s, userapi.CallScrub, (*leader).scrub)
	route(mux, s, userapi.CallRecover, (*leader).recover)
	route(mux, s, userapi.CallCloseBlock, (*leader).closeBlock)
	route(mux, s, userapi.CallFlagBlocks, (*leader).flagBlocks)
	route(mux, s, userapi.CallFree, (*leader).freeProven)
	route(mux, s, userapi.CallTrustDestinations, (*leader).trustDestinations)
	route(mux, s, userapi.CallPutNote, (*leader).putNote)
	mux.HandleFunc("POST /", s.refuseUnknownCall)
	return mux
}

// route serves one call: it checks the caller, bounds and decodes the request,
// and hands it to the leader.
func route[Request, Reply any](mux *http.ServeMux, s *server, call rpc.Call[Request, Reply], handle func(*leader, caller, Request) (Reply, error)) {
	signature := call.Signature()
	s.calls = append(s.calls, signature)
	limit := int64(rpc.MaxRequestBytes)
	if call.Access == rpc.ForReaders {
		limit = maxReaderBytes
	} else if call.Path == nodeapi.CallCommit.Path { // it is as large as its block's counts, and only nodes may send it
		limit = math.MaxInt64
	}
	decode := userapi.DecodeRequest
	if call.Access == rpc.ForNodes { // one of another release must be understood well enough to be refused by name
		decode = json.Unmarshal
	}
	answer := func(w http.ResponseWriter, r *http.Request) (any, error) {
		peer := credentials.Peer(r.TLS)
		if peer.Role == "" {
			return nil, rpc.ErrForbidden.With("these credentials have ended, or name no role; get new ones with `kestrel site user`")
		} else if !allowed(call.Access, peer) {
			return nil, rpc.ErrForbidden.With("%s credentials may not call %s", peer.Role, call.Path)
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
		if errors.As(err, new(*http.MaxBytesError)) {
			return nil, rpc.ErrInvalid.With("a request to %s may have at most %d bytes", call.Path, limit)
		} else if err != nil {
			return nil, err
		}
		l := s.leader.Load()
		if l == nil {
			if strings.HasPrefix(call.Path, nodeapi.CallHeartbeat.Path) {
				s.callers.note(body)
				s.earlier.note(r)
			} else if strings.HasPrefix(call.Path, nodeapi.CallStoreSync.Path) {
				s.witnesses.note(body, time.Now())
			}
			return nil, rpc.ErrNotLeader
		}
		if err := l.checkUser(r.Context(), userOf(peer, r, call.Access), needsProvedList(peer, r, signature)); err != nil {
			return nil, err
		}
		if err := l.checkProgram(w, r, call.Access); err != nil {
			return nil, err
		}
		var request Request
		if err := decode(body, &request); err != nil {
			return nil, rpc.ErrInvalid.With("the request to %s is not valid JSON for it: %v", call.Path, err)
		}
		c := caller{ctx: r.Context(), who: describe(peer, r), isNode: peer.Role == credentials.Node, canOperate: peer.CanOperate(),
			changed: new(atomic.Bool), idle: new(atomic.Bool), speaks: rpc.SpeaksOf(r)}
		if token := r.Header.Get(rpc.CommandHeader); len(token) > maxTokenBytes {
			return nil, rpc.ErrInvalid.With("%s may have at most %d bytes", rpc.CommandHeader, maxTokenBytes)
		} else if token != "" {
			meant, _ := json.Marshal(request) // a repeat may spell its JSON in another way. What was decoded can be encoded.
			c.token = fmt.Sprintf("%x", sha256.Sum256([]byte(token+call.Path+string(meant))))[:32]
			c.command = c.token + " " + call.Path
		}
		reply, err := handle(l, c, request)
		if refusal := rpc.ErrNotLeader; err != nil && (c.changed.Load() || l.hasObeyed(c)) {
			errors.As(err, &refusal)
			err = refusal.InDoubt()
		} else if err == nil && call.Access.IsCommand() && !c.changed.Load() {
			if w.Header().Set(rpc.UnchangedHeader, "1"); c.idle.Load() {
				w.Header().Set(rpc.UnchangedHeader, rpc.ByAnyTry)
			}
		}
		return reply, err
	}
	mux.HandleFunc("POST "+call.Path, func(w http.ResponseWriter, r *http.Request) {
		reply, err := answer(w, r)
		if err == nil && reply == any(noOrders) && rpc.SpeaksOf(r).Newest >= siteversion.Third {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		s.respond(w, call.Access, reply, err)
	})
}

func allowed(access rpc.Access, peer credentials.Identity) bool {
	switch access {
	case rpc.ForNodes:
		return peer.Role == credentials.Node
	case rpc.ForOperators:
		return peer.CanOperate()
	case rpc.ForCalibrators:
		return peer.CanCalibrate()
	}
	return peer.Role != ""
}

// describe names a caller by its certificate, followed by the user name that the request states, if that differs.
func describe(peer credentials.Identity, r *http.Request) string {
	user, err := url.PathUnescape(r.Header.Get(rpc.UserHeader))
	if err != nil || user == "" || user == peer.Name || len(user) > 64 || strings.ContainsFunc(user, unicode.IsControl) {
		return peer.Name
	}
	return peer.Name + " (" + user + ")"
}

func (s *server) respond(w http.ResponseWriter, access rpc.Access, reply any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		// Anything but a refusal leaves the outcome unknown, so the caller must ask again.
		refusal := rpc.ErrNotLeader
		errors.As(err, &refusal)
		if errors.Is(refusal, rpc.ErrNotLeader) {
			w.Header().Set(rpc.LeaderHeader, s.hint())
		}
		w.WriteHeader(refusal.HTTPStatus())
		reply = refusal
	}
	if err := writeReply(w, access, reply); err != nil {
		s.log.Debug("reply not sent", "error", err)
	}
}

// writeReply writes a reply as one line of JSON. Readers' replies can list all that the ledger has, so those are encoded
// only as fast as they are read, and never held whole. The others are sent in one write.
func writeReply(w io.Writer, access rpc.Access, reply any) error {
	if access != rpc.ForReaders {
		return json.NewEncoder(w).Encode(reply)
	}
	pieces := bufio.NewWriterSize(w, 32<<10)
	return errors.Join(jsonv2.MarshalEncode(jsontext.NewEncoder(pieces, jsonv1.DefaultOptionsV1()), reply), pieces.Flush())
}
