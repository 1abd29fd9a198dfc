package cli

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// The status shows a store as empty before the mirrors have that commit. The list of stores waits for them.
func TestARetirementReturnsOnlyOnceTheMirrorsKnowThatTheStoreIsEmpty(t *testing.T) {
	var mirrored atomic.Bool
	_, err := askStub(t, "node retire store-1", func(_ http.ResponseWriter, path string) any {
		if mirrored.Store(path == userapi.CallStores.Path); path == userapi.CallStatus.Path {
			return model.Status{Nodes: []model.NodeStatus{{Name: "store-1", Standing: model.Retired}}}
		}
		return nil
	})
	if err != nil || !mirrored.Load() {
		t.Errorf("it ends with %v, and has waited for the mirrors: %v", err, mirrored.Load())
	}
}

func TestATrustThatComesBeforeTheMoversLookSaysToRepeatIt(t *testing.T) {
	said, err := askStub(t, "transfer trust /mnt/new", func(w http.ResponseWriter, _ string) any {
		w.Header().Set(rpc.UnchangedHeader, "1")
		return []string{}
	})
	if err != nil || !strings.Contains(said, "other storage at /mnt/new") || !strings.Contains(said, "again") {
		t.Errorf("it says %q, %v", said, err)
	}
}
