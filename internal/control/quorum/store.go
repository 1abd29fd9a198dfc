package quorum

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
)

// Store is the replicated state, as one term of leadership sees it. After any
// error the term is over: the outcome of the call is unknown, every later call
// fails, and the next Load, by whichever member, tells what happened.
type Store interface {
	// Load returns every key that sorts before end, and its value, as of all earlier
	// commits by any leader.
	Load(ctx context.Context, end string) (map[string][]byte, error)
	// Get returns a key's value, or nil, as of this term's last commit. It asks no
	// other member, so it proves nothing about leadership.
	Get(ctx context.Context, key string) ([]byte, error)
	// Commit applies all of the change, whatever its size, or none, and returns nil once a majority has
	// synced it. It takes effect only if no later leader has begun. A key in both
	// puts and deletes is put. An empty commit proves leadership and syncs nothing.
	Commit(ctx context.Context, puts map[string][]byte, deletes []string) error
}

// ErrDeposed means that another term has begun, or may have.
var ErrDeposed = errors.New("this member no longer leads")

const (
	dataPrefix = "d/"
	dataEnd    = "d0" // the first key after all with dataPrefix
	fenceKey   = "fence"
	barrierKey = "barrier"
)

// fencedStore makes each call conditional on the fence key being as its term
// wrote it. Being raft's leader is not enough: etcd forwards the proposals of a
// deposed leader to the new one.
type fencedStore struct {
	server *etcdserver.EtcdServer
	fence  int64 // the revision that wrote the fence
	term   context.Context
	end    context.CancelCauseFunc

	mu      sync.Mutex // makes commits follow each other, as their sums do
	records *tally     // nil until the first Load
	parts   partCounts
}

func raiseFence(term context.Context, end context.CancelCauseFunc, server *etcdserver.EtcdServer) (*fencedStore, error) {
	put, err := server.Put(term, &pb.PutRequest{Key: []byte(fenceKey), Value: []byte(server.Cfg.Name)})
	if errors.Is(err, etcderrors.ErrNoSpace) {
		err = errors.Join(err, clearQuotaAlarms(term, server))
	}
	if err != nil {
		return nil, err
	}
	return &fencedStore{server: server, fence: put.Header.Revision, term: term, end: end}, nil
}

// clearQuotaAlarms lifts what etcd stored if the database once passed a quota.
func clearQuotaAlarms(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
	for _, alarm := range server.Alarms() {
		if err == nil && alarm.Alarm == pb.AlarmType_NOSPACE {
			_, err = server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
	}
	return err
}

func (s *fencedStore) Load(ctx context.Context, end string) (map[string][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.load(ctx, end)
}

// unwantedAtOnce is how many of the records that a load only checks it has in memory. They may be gigabytes in all.
const unwantedAtOnce = 256

// load ends the term if the records are not those that were committed. It reads the wanted ones all at once. For each
// page etcd would count all the keys that remain, which takes minutes when there are millions.
func (s *fencedStore) load(ctx context.Context, end string) (map[string][]byte, error) {
	reply, err := s.fenced(ctx, []*pb.RequestOp{
		rangeOp(&pb.RangeRequest{Key: []byte(dataPrefix), RangeEnd: []byte(dataPrefix + end)}), rangeOp(&pb.RangeRequest{Key: []byte(sumKey)}),
	})
	if err != nil {
		return nil, fmt.Errorf("load control's state: %w", err)
	}
	records, sum := reply.Responses[0].GetResponseRange().Kvs, valueOf(reply.Responses[1])
	all, staged := make(map[string][]byte, len(records)), map[string][]byte{}
	s.records, s.parts = newTally(len(records)), partCounts{}
	take := func(records []*mvccpb.KeyValue) {
		for _, kv := range records {
			key := strings.TrimPrefix(string(kv.Key), dataPrefix)
			if s.records.put(key, kv.Value); strings.HasPrefix(key, stagedPrefix) {
				staged[key] = kv.Value
			} else if record, isPart := recordOfPart(key); isPart { // they come in order
				if s.parts[record]++; record < end {
					all[record] = append(all[record], kv.Value...)
				}
			} else if key < end {
				all[key] = kv.Value
			}
		}
	}
	take(records)
	if err := s.readFrom(ctx, end, take); err != nil {
		return nil, fmt.Errorf("check control's state: %w", err)
	}
	if err := s.records.matches(sum); err != nil {
		s.end(err)
		return nil, err
	}
	if len(staged) == 0 {
		return all, nil
	}
	if err := s.unstage(ctx, staged); err != nil {
		return nil, fmt.Errorf("finish the last leader's commit: %w", err)
	}
	return s.load(ctx, end)
}

// readFrom passes on the records from a key to the last, a few at a time. The fence shows that none changes meanwhile.
func (s *fencedStore) readFrom(ctx context.Context, first string, take func([]*mvccpb.KeyValue)) error {
	for key := dataPrefix + first; ; {
		reply, err := s.fenced(ctx, []*pb.RequestOp{
			rangeOp(&pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(dataEnd), Limit: unwantedAtOnce, Serializable: true}),
		})
		if err != nil {
			return err
		}
		page := reply.Responses[0].GetResponseRange()
		if take(page.Kvs); !page.More {
			return nil
		}
		key = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
	}
}

func rangeOp(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func putOp(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func deleteOp(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
}

// valueOf is the value that a read of one key found, or nil.
func valueOf(response *pb.ResponseOp) []byte {
	if records := response.GetResponseRange().Kvs; len(records) > 0 {
		return records[0].Value
	}
	return nil
}

func (s *fencedStore) Get(ctx context.Context, key string) ([]byte, error) {
	reply, err := s.fenced(ctx, []*pb.RequestOp{rangeOp(&pb.RangeRequest{Key: []byte(dataPrefix + key), Serializable: true}), partsOf(key)})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	value := valueOf(reply.Responses[0])
	for _, part := range reply.Responses[1].GetResponseRange().Kvs {
		value = append(value, part.Value...)
	}
	return value, nil
}

func (s *fencedStore) Commit(ctx context.Context, puts map[string][]byte, deletes []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records == nil {
		if _, err := s.load(ctx, ""); err != nil {
			return err
		}
	}
	ops := make([]*pb.RequestOp, 0, len(puts)+len(deletes)+1)
	for _, key := range deletes {
		if _, put := puts[key]; !put {
			ops = s.parts.remove(ops, key)
		}
	}
	for key, value := range puts {
		ops = s.parts.put(ops, key, value)
	}
	var err error
	switch pieces := cut(ops); {
	case len(ops) == 0:
		// etcd takes a transaction with no operations for a serializable read, which
		// asks no other member. An ordinary read makes it confirm the quorum first.
		_, err = s.fenced(ctx, []*pb.RequestOp{rangeOp(&pb.RangeRequest{Key: []byte(fenceKey)})})
	case len(pieces) == 1:
		err = s.write(ctx, ops)
	default:
		var staged map[string][]byte
		if staged, err = s.stage(ctx, pieces); err == nil {
			err = s.unstage(ctx, staged)
		}
	}
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	return nil
}

// write puts and deletes records in one transaction, which also stores their new sum.
func (s *fencedStore) write(ctx context.Context, ops []*pb.RequestOp) error {
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			s.records.put(string(put.Key[len(dataPrefix):]), put.Value)
		} else {
			s.records.remove(string(op.GetRequestDeleteRange().Key[len(dataPrefix):]))
		}
	}
	_, err := s.fenced(ctx, append(ops, putOp(sumKey, s.records.encode())))
	return err
}

// fenced runs ops as one transaction behind the fence, and ends the term on any failure.
func (s *fencedStore) fenced(ctx context.Context, ops []*pb.RequestOp) (*pb.TxnResponse, error) {
	if s.term.Err() != nil {
		return nil, ErrDeposed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.term, cancel)()
	intact := &pb.Compare{
		Key: []byte(fenceKey), Target: pb.Compare_MOD, Result: pb.Compare_EQUAL,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: s.fence},
	}
	reply, err := s.server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{intact}, Success: ops})
	if err == nil && !reply.Succeeded || err != nil && s.term.Err() != nil {
		err = ErrDeposed
	}
	if err != nil {
		s.end(err)
	}
	return reply, err
}
