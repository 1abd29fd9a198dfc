package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestALostRevocationReturnsEvenIfTheListHasChangedSince(t *testing.T) {
	r := newRig(t, 1)
	set := func(user string, revoked bool) {
		_, err := r.Revoke("op", userapi.Revocation{User: user, Revoked: revoked}, r.clock)
		r.must(err)
		r.pass(time.Second)
	}
	set("cy", true)
	away := model.Revocations{Revoked: []string{"cy", "ada"}, RevokedAt: r.Orders().RevokedAt + 1} // no mirror has ada
	set("cy", false)
	r.restore(nil)
	r.recover()
	set("bob", true)
	if r.HearRevocations(away, r.clock); !slices.Equal(r.Orders().Revoked, []string{"bob", "ada"}) {
		t.Errorf("once the node is back, the list is %v", r.Orders().Revoked)
	}
	set("ada", false)
	if r.HearRevocations(away, r.clock); !slices.Equal(r.Orders().Revoked, []string{"bob"}) {
		t.Errorf("after an undo, the list is %v", r.Orders().Revoked)
	}
}
