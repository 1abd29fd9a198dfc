package ledger

// The stores keep a payload's bytes just as they keep a release's (releases.go). This file has the records of the stored
// payloads, which list their segments. Like releases, payloads are kept forever.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// payloadPrefix is followed by the payload's SHA-256.
const payloadPrefix = "payload/"

func (rs *releases) loadPayload(key string, segments *[]segment.ID) error {
	rs.payloads[key[len(payloadPrefix):]] = *segments
	return nil
}

// StorePayload records a payload, provided that all its segments are on two racks. Otherwise it changes nothing, and the
// receipt lists the segments that are not. The caller has checked the list, so it replaces any other.
func (rs *releases) StorePayload(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	rs.now = now
	if err := rs.answers.refuseUnsafeChange(); err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	receipt := rs.receiptFor(segments)
	if len(receipt.Missing) > 0 {
		return receipt, nil
	}
	if !slices.Equal(rs.payloads[hash], segments) {
		rs.payloads[hash], rs.dirty[payloadPrefix+hash] = segments, segments
	}
	rs.answers.confirm()
	receipt.Stored = &model.Release{Hash: hash}
	return receipt, nil
}

// SourcesOf finds the stores that hold some segments of releases or payloads.
func (rs *releases) SourcesOf(segments []segment.ID) []model.Source {
	return rs.locate(model.Release{Segments: segments}).Sources
}

func (rs *releases) hasPayload(hash string) bool { return rs.payloads[hash] != nil }

// checkPayloadSafe fails unless a payload is stored, and is on two racks now.
func (rs *releases) checkPayloadSafe(hash string) error {
	if !rs.hasPayload(hash) {
		rs.answers.requireCurrent()
		return rpc.ErrNotFound.With("no stored payload has the hash %q", hash)
	} else if len(rs.receiptFor(rs.payloads[hash]).Missing) > 0 {
		return rpc.ErrNotReady.With("payload %s is no longer on two racks; `kestrel status` names the stores that are in trouble", model.ShortHash(hash))
	}
	return nil
}

// LocatePayload finds the stores that hold each of a payload's segments.
func (rs *releases) LocatePayload(hash string) (userapi.LocatedRelease, error) {
	if !rs.hasPayload(hash) {
		return userapi.LocatedRelease{}, rs.checkPayloadSafe(hash)
	}
	return rs.locate(model.Release{Hash: hash, Segments: rs.payloads[hash]}), nil
}

// lostPayloads lists the short hashes of the payloads of which some segment has no copy left.
func (rs *releases) lostPayloads() []string {
	rs.lost()
	return rs.lostHashes
}

func (rs *releases) findLostPayloads() (hashes []string) {
	for hash, segments := range rs.payloads {
		if rs.isLost(model.Release{Segments: segments}) {
			hashes = append(hashes, model.ShortHash(hash))
		}
	}
	slices.Sort(hashes)
	return hashes
}
