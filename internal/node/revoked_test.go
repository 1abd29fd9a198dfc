package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestOnlyALaterListLetsAUserBackIn(t *testing.T) {
	e := Env{Node: site.Node{Role: site.Store}, Dir: t.TempDir(), Log: slog.Default()}
	if err := os.WriteFile(filepath.Join(e.Dir, revokedFile), []byte("ada\nbob"), 0o600); err != nil { // as earlier releases wrote it
		t.Fatal(err)
	}
	for _, step := range []struct {
		told model.Revocations
		want []string
	}{
		{model.Revocations{}, []string{"ada", "bob"}},
		{model.Revocations{Revoked: []string{"ada"}, RevokedAt: 7}, []string{"ada"}},
		{model.Revocations{RevokedAt: 6}, []string{"ada"}},
		{model.Revocations{RevokedAt: 8}, nil},
	} {
		e.Credentials = new(credentials.Set)
		own, err := e.loadRevoked()
		if e.followRevoked(own, step.told); err != nil || !slices.Equal(e.Credentials.Revoked(), step.want) {
			t.Errorf("told %+v, it refuses %v: %v", step.told, e.Credentials.Revoked(), err)
		}
	}
}

// startStore starts a store whose disk has a list, beside a leader that has another.
func startStore(t *testing.T, onDisk model.Revocations, leaders **model.Revocations) *revokedList {
	t.Helper()
	e := Env{Node: site.Node{Role: site.Store}, Dir: t.TempDir(), Log: slog.Default(), Credentials: new(credentials.Set)}
	e.followRevoked(nil, onDisk)
	e.Credentials = new(credentials.Set)
	own, err := e.loadRevoked()
	if err != nil {
		t.Fatal(err)
	}
	return &revokedList{Env: e, own: own, ask: func(context.Context) (*nodeapi.RevokedList, error) {
		if *leaders == nil {
			return nil, nil
		}
		return &nodeapi.RevokedList{Revocations: **leaders}, nil
	}}
}

func TestAStoreServesUsersOnlyWhileALeaderConfirmsItsList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leaders *model.Revocations
		r := startStore(t, model.Revocations{RevokedAt: 1}, &leaders)
		if r.confirm(t.Context(), time.Now(), false); r.Credentials.KnowsRevoked() {
			t.Error("it trusts its old disk")
		}
		leaders = &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 2}
		for range 100 {
			r.confirm(t.Context(), time.Now(), false)
			if time.Sleep(time.Second); !r.Credentials.KnowsRevoked() || !slices.Equal(r.Credentials.Revoked(), leaders.Revoked) {
				t.Fatalf("it serves users: %v, and refuses %v", r.Credentials.KnowsRevoked(), r.Credentials.Revoked())
			}
		}
		if time.Sleep(trustFor); r.Credentials.KnowsRevoked() {
			t.Error("cut off from control, it goes on serving users")
		}
	})
}

func TestAStoreThatControlRefusesFollowsRevocationsAndKeepsItsOwn(t *testing.T) {
	leaders := &model.Revocations{RevokedAt: 2}
	r := startStore(t, model.Revocations{Revoked: []string{"bob"}, RevokedAt: 1}, &leaders)
	r.confirm(t.Context(), time.Now(), true)
	leaders = &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 3}
	if r.confirm(t.Context(), time.Now(), true); !r.Credentials.KnowsRevoked() || !slices.Equal(r.Credentials.Revoked(), []string{"bob", "ada"}) {
		t.Errorf("it serves users: %v, and refuses %v", r.Credentials.KnowsRevoked(), r.Credentials.Revoked())
	}
	if kept, err := r.loadRevoked(); err != nil || kept.RevokedAt != 1 {
		t.Errorf("its disk has %+v: %v", kept, err)
	}
}

func TestAStoreTrustsItsListNoLongerThanItsLastHeartbeatTellsTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaders := &model.Revocations{RevokedAt: 1}
		r, sent := startStore(t, *leaders, &leaders), time.Now()
		time.Sleep(trustFor / 2)
		if r.confirm(t.Context(), sent, false); !r.Credentials.KnowsRevoked() || r.heeds != 1 {
			t.Fatalf("it heeds list %d, and serves users: %v", r.heeds, r.Credentials.KnowsRevoked())
		}
		if time.Sleep(model.TrustListFor - time.Since(sent)); r.Credentials.KnowsRevoked() {
			t.Error("it serves users after a revocation would have been confirmed")
		}
	})
}

func TestAReadoutStillKnowsWhoIsRevokedAfterAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := Env{Node: site.Node{Role: site.Readout}, Dir: t.TempDir(), Log: slog.Default(), Credentials: new(credentials.Set)}
		e.followRevoked(nil, model.Revocations{Revoked: []string{"ada"}, RevokedAt: 7})
		synctest.Wait()
		if own, err := e.loadRevoked(); own == nil || !slices.Equal(own.Revoked, []string{"ada"}) {
			t.Errorf("it starts with %+v, %v", own, err)
		}
	})
}

func TestAStoreServesNoUserByAListThatIsUnproved(t *testing.T) {
	r := startStore(t, model.Revocations{RevokedAt: 1}, nil)
	for _, unproved := range []bool{true, false} {
		r.ask = func(context.Context) (*nodeapi.RevokedList, error) {
			return &nodeapi.RevokedList{Unproved: unproved}, nil
		}
		if r.confirm(t.Context(), time.Now(), false); r.Credentials.KnowsRevoked() == unproved {
			t.Errorf("the list is unproved: %v, and the store serves users: %[1]v", unproved)
		}
	}
}
