package control

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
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
