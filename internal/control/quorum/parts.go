package quorum

// One record must fit in a transaction of etcd. So a longer value is stored in parts, under keys of their own, and the
// record's own key is then absent.

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A part's key is partPrefix, the record's key, a zero byte, and the part's number in eight digits.
const partPrefix = "\x00part1/"

func partKey(key string, number int) string {
	return fmt.Sprintf("%s%s\x00%08d", partPrefix, key, number)
}

// recordOfPart returns the key of the record that a stored key is a part of.
func recordOfPart(stored string) (key string, isPart bool) {
	rest, isPart := strings.CutPrefix(stored, partPrefix)
	if !isPart {
		return "", false
	}
	return rest[:max(strings.LastIndexByte(rest, 0), 0)], true
}

// partsOf is the read that returns a record's parts, in order.
func partsOf(key string) *pb.RequestOp {
	first := dataPrefix + partPrefix + key
	return rangeOp(&pb.RangeRequest{Key: []byte(first + "\x00"), RangeEnd: []byte(first + "\x01"), Serializable: true})
}

// partCounts has the number of parts of each record that is stored so.
type partCounts map[string]int

// put appends the operations that store a record.
func (c partCounts) put(ops []*pb.RequestOp, key string, value []byte) []*pb.RequestOp {
	if len(value) <= pieceBytes {
		return append(c.keep(ops, key, 0), putOp(dataPrefix+key, value))
	}
	count := 0
	for part := range slices.Chunk(value, pieceBytes) {
		ops, count = append(ops, putOp(dataPrefix+partKey(key, count), part)), count+1
	}
	return append(c.keep(ops, key, count), deleteOp(dataPrefix+key))
}

// remove appends the operations that delete a record.
func (c partCounts) remove(ops []*pb.RequestOp, key string) []*pb.RequestOp {
	return append(c.keep(ops, key, 0), deleteOp(dataPrefix+key))
}

// keep appends the operations that leave a record with only its first parts.
func (c partCounts) keep(ops []*pb.RequestOp, key string, count int) []*pb.RequestOp {
	for number := count; number < c[key]; number++ {
		ops = append(ops, deleteOp(dataPrefix+partKey(key, number)))
	}
	if delete(c, key); count > 0 {
		c[key] = count
	}
	return ops
}
