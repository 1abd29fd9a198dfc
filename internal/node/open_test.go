package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
)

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
