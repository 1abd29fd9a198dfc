package model

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/site"
)

// TrustListFor is how long a store serves users by a list that a leader has confirmed.
const TrustListFor = 30 * time.Second

// Revocations is the list of the users who are to be served no more. Nodes keep copies, so that it outlasts the ledger.
type Revocations struct {
	Revoked []string `json:"revoked,omitempty"`
	// RevokedAt rises with each change, and follows the clock. It is 0 in the lists that earlier releases left.
	RevokedAt int64 `json:"revoked_at,omitempty"`
}

// Merge returns the later of two lists. If neither is later, it returns the users of both.
func (r Revocations) Merge(other Revocations) Revocations {
	switch {
	case other.RevokedAt > r.RevokedAt:
		return other
	case other.RevokedAt == r.RevokedAt:
		r.Revoked = append(slices.Clip(r.Revoked), r.Lacks(other)...)
	}
	return r
}

// Lacks returns the users who are only in the other list.
func (r Revocations) Lacks(other Revocations) []string {
	if slices.Equal(r.Revoked, other.Revoked) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(other.Revoked), func(user string) bool { return slices.Contains(r.Revoked, user) })
}

// Behind reports whether Merge would change the list.
func (r Revocations) Behind(other Revocations) bool {
	return other.RevokedAt > r.RevokedAt || other.RevokedAt == r.RevokedAt && len(r.Lacks(other)) > 0
}

// ServesUsers reports whether a node has a port that users may call.
func ServesUsers(n site.Node) bool { return n.Role == site.Store || n.Role == site.Control }

// KeepsRevocations reports whether a node has a copy of the list. Those that serve users do, and so do a few others,
// which speak for the stores while those are out of touch.
func KeepsRevocations(n site.Node) bool {
	const witnesses = 8
	return ServesUsers(n) || n.Index < witnesses
}
