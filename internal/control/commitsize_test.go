package control

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestATasksCommitIsNeverRefusedForItsSize(t *testing.T) {
	c := newCluster(t)
	part := model.Part{Fill: 1}
	for id := uint64(1 << 60); len(part.IDs) < 1000; id += 2 {
		part.IDs.Add(ids.One(id))
	}
	parts := slices.Repeat([]model.Part{part}, rpc.MaxRequestBytes/len(must(json.Marshal(part)))+1)
	// A lease that is looked up shows that the commit was read. The client's own time limit would depend on the machine.
	config := must(credentials.Load(c.site.Credentials, credentials.Node)).ClientTLS()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	defer client.CloseIdleConnections()
	c.want(c.node.Commit(t.Context(), nodeapi.Commit{}), rpc.ErrLeaseLost)
	url := "https://" + c.site.Of(site.Control)[2].TLSAddr() + nodeapi.CallCommit.Path
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(must(json.Marshal(nodeapi.Commit{Parts: parts})))))
	rpc.StateSpoken(request)
	response := must(client.Do(request))
	defer func() { _ = response.Body.Close() }()
	refusal := &rpc.Error{}
	c.want(json.NewDecoder(response.Body).Decode(refusal), nil)
	c.want(refusal, rpc.ErrLeaseLost)
}
