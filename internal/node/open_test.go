package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// An earlier release recorded a store's address, and not where its disk is mounted.
func TestAStoreOfAnEarlierReleaseDoesNotStartUnderItsBareMountPoint(t *testing.T) {
	s := listing(t.TempDir(), site.Store, "127.0.0.1")
	s.Credentials = filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	n := s.Nodes[0]
	fillStore(t, s, n)
	// Without its disk, the store's folder is empty.
	if os.RemoveAll(s.NodeDir(n)) != nil || os.Mkdir(s.NodeDir(n), 0o700) != nil {
		t.Fatal("cannot empty the folder")
	}
	env, err := Start(s, n)
	if err == nil {
		if err := env.Close(); err != nil {
			t.Fatal(err)
		}
	}
	openbug.Expect(t, err == nil, "it starts, and what it writes is hidden once the disk is mounted")
}

func TestAStoreThatIsCutOffServesNoUserWhoIsRevokedMeanwhile(t *testing.T) {
	var served time.Duration
	synctest.Test(t, func(t *testing.T) {
		leaders := &api.Revocations{RevokedAt: 1}
		r := startStore(t, *leaders, &leaders)
		if r.confirm(t.Context(), false); !r.Credentials.KnowsRevoked() {
			t.Fatal("it serves no user at all")
		}
		// From here on no heartbeat is answered, so the store does not ask again.
		leaders = &api.Revocations{Revoked: []string{"ada"}, RevokedAt: 2}
		for ; r.Credentials.KnowsRevoked() && !slices.Contains(r.Credentials.Revoked(), "ada"); served += time.Second {
			if time.Sleep(time.Second); served > 30*time.Second {
				t.Fatalf("she is still served after %v", served)
			}
		}
	})
	openbug.Expect(t, served > api.SilentAfter, "she is served for "+served.String()+", long after control has missed the store")
}
