package control

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestAProgramOfAnotherSiteVersionMayOnlyReadAndSendHeartbeats(t *testing.T) {
	s, l, v := &server{}, &leader{}, siteversion.Spoken().Newest
	s.routes()
	l.version.Store(&versionState{version: v})
	for _, call := range s.calls {
		harmless := call.Access == rpc.ForReaders || strings.Contains(call.Path, "heartbeat")
		for speaks, want := range map[string]bool{
			fmt.Sprintf("%d-%d", v, v+1):   true,
			fmt.Sprintf("%d-%d", v+1, v+2): harmless,
			"":                             harmless || call.Access != rpc.ForNodes, // a user's script, or a node from before site versions
		} {
			request := httptest.NewRequest(http.MethodPost, call.Path, nil)
			request.Header.Set(rpc.SpeaksHeader, speaks)
			if err := l.checkProgram(httptest.NewRecorder(), request, call.Access); (err == nil) != want {
				t.Errorf("%s from a program that speaks %q gives %v", call.Path, speaks, err)
			}
		}
	}
}

// While control's nodes are upgraded, the leader may know a call that its followers do not.
func TestOnlyALeaderCanSayThatControlDoesNotKnowACall(t *testing.T) {
	c := newCluster(t)
	must(c.reader.History(t.Context())) // which waits for the last member to lead
	client := rpc.NewClient(c.site, must(credentials.Load(c.site.Credentials, credentials.Operator)), site.Node{})
	defer client.Close()
	err := rpc.Tell(t.Context(), client, rpc.Call[rpc.None, rpc.None]{Path: "/v1/new"}, rpc.None{})
	if c.want(err, rpc.ErrNoSuchCall); !strings.HasPrefix(err.Error(), "control-2 does not know the call") {
		t.Errorf("the refusal is not the leader's: %v", err)
	}
}
