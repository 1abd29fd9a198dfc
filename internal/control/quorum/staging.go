package quorum

// etcd bounds a transaction, and a commit has no bound. A large one is first staged: its operations are stored in
// pieces, as records of their own. The last piece comes with a mark, which is the moment of the commit. The pieces are
// then carried out and removed one by one, by this term or else by the next Load.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

const (
	// pieceBytes is the size at which a transaction takes no further operation.
	pieceBytes = 8 << 20
	// stagedPrefix begins the keys of pieces, each of which is the protocol buffer of a transaction.
	stagedPrefix = "\x00staged1/"
	stagedMark   = stagedPrefix + "whole"
)

// cut divides operations into transactions that etcd takes.
func cut(ops []*pb.RequestOp) (pieces [][]*pb.RequestOp) {
	first, size := 0, 0
	for i, op := range ops {
		if size >= pieceBytes {
			pieces, first, size = append(pieces, ops[first:i:i]), i, 0
		}
		size += proto.Size(op)
	}
	return append(pieces, ops[first:])
}

// stage stores the pieces of a commit, and returns the records that hold them.
func (s *fencedStore) stage(ctx context.Context, pieces [][]*pb.RequestOp) (map[string][]byte, error) {
	staged := map[string][]byte{stagedMark: {1}}
	for i, piece := range pieces {
		key := fmt.Sprintf("%s%08d", stagedPrefix, i)
		value, err := proto.Marshal(&pb.TxnRequest{Success: piece})
		if err != nil {
			return nil, err
		}
		ops := []*pb.RequestOp{putOp(dataPrefix+key, value)}
		if staged[key] = value; i == len(pieces)-1 {
			ops = append(ops, putOp(dataPrefix+stagedMark, staged[stagedMark]))
		}
		if err := s.write(ctx, ops); err != nil {
			return nil, err
		}
	}
	return staged, nil
}

// unstage removes staged records, and carries out their pieces if those are whole. The mark sorts last, and goes last.
func (s *fencedStore) unstage(ctx context.Context, staged map[string][]byte) error {
	for _, key := range slices.Sorted(maps.Keys(staged)) {
		var piece pb.TxnRequest
		if key != stagedMark && staged[stagedMark] != nil {
			if err := proto.Unmarshal(staged[key], &piece); err != nil {
				return err
			}
		}
		if err := s.write(ctx, append(piece.Success, deleteOp(dataPrefix+key))); err != nil {
			return err
		}
	}
	return nil
}
