package catalog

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

// PayloadPrefix is followed by the payload's SHA-256.
const PayloadPrefix = "payload/"

func (rs *Releases) LoadPayload(key string, segments *[]segment.ID) error {
	rs.Payloads[key[len(PayloadPrefix):]] = *segments
	return nil
}

// StorePayload records a payload, provided that all its segments are on two racks. Otherwise it changes nothing, and the
// receipt lists the segments that are not. The caller has checked the list, so it replaces any other.
func (rs *Releases) StorePayload(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	rs.Now = now
	if err := rs.answers.RefuseUnsafeChange(); err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	receipt := rs.receiptFor(segments)
	if len(receipt.Missing) > 0 {
		return receipt, nil
	}
	if !slices.Equal(rs.Payloads[hash], segments) {
		rs.Payloads[hash], rs.Dirty[PayloadPrefix+hash] = segments, segments
	}
	rs.answers.Confirm()
	receipt.Stored = &model.Release{Hash: hash}
	return receipt, nil
}

// SourcesOf finds the stores that hold some segments of releases or payloads.
func (rs *Releases) SourcesOf(segments []segment.ID) []model.Source {
	return rs.locate(model.Release{Segments: segments}).Sources
}

func (rs *Releases) HasPayload(hash string) bool { return rs.Payloads[hash] != nil }

// CheckPayloadSafe fails unless a payload is stored, and is on two racks now.
func (rs *Releases) CheckPayloadSafe(hash string) error {
	if !rs.HasPayload(hash) {
		rs.answers.RequireCurrent()
		return rpc.ErrNotFound.With("no stored payload has the hash %q", hash)
	} else if len(rs.receiptFor(rs.Payloads[hash]).Missing) > 0 {
		return rpc.ErrNotReady.With("payload %s is no longer on two racks; `kestrel status` names the stores that are in trouble", model.ShortHash(hash))
	}
	return nil
}

// LocatePayload finds the stores that hold each of a payload's segments.
func (rs *Releases) LocatePayload(hash string) (userapi.LocatedRelease, error) {
	if !rs.HasPayload(hash) {
		return userapi.LocatedRelease{}, rs.CheckPayloadSafe(hash)
	}
	return rs.locate(model.Release{Hash: hash, Segments: rs.Payloads[hash]}), nil
}

// LostPayloads lists the short hashes of the payloads of which some segment has no copy left.
func (rs *Releases) LostPayloads() []string {
	rs.Lost()
	return rs.lostHashes
}

func (rs *Releases) findLostPayloads() (hashes []string) {
	for hash, segments := range rs.Payloads {
		if rs.isLost(model.Release{Segments: segments}) {
			hashes = append(hashes, model.ShortHash(hash))
		}
	}
	slices.Sort(hashes)
	return hashes
}
