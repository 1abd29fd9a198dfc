package control

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestARepeatedStartWithNoTokenIsKnownByItsHeader(t *testing.T) {
	c := newCluster(t)
	body := `{"menu": "` + must(c.operator.PutMenu(t.Context(), "none", menu.None)).Version + `"}`
	config := must(credentials.Load(c.site.Credentials, credentials.Operator)).ClientTLS()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{}}}
	defer client.CloseIdleConnections()
	defer c.nodesListen()()
	for try := range 2 {
		for _, role := range site.Roles {
			c.beat(role, telemetry.Snapshot{})
		}
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.site.Of(site.Control)[2].TLSAddr()+userapi.CallStartRun.Path, strings.NewReader(body)))
		request.Header.Set(rpc.CommandHeader, "one command")
		reply := must(client.Do(request))
		var run model.Run
		if err := json.NewDecoder(reply.Body).Decode(&run); err != nil || run.Number != 1 {
			t.Errorf("try %d gives %s with run %d: %v", try, reply.Status, run.Number, err)
		}
		c.want(reply.Body.Close(), nil)
	}
}
