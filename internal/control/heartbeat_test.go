package control

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/program"
)

// settledBeat returns a readout's heartbeat that has seen the newest orders, on a site at version 3.
func (c *cluster) settledBeat() nodeapi.Heartbeat {
	c.startRun()
	beat := nodeapi.Heartbeat{Node: c.site.Of(site.Readout)[0], Program: program.ID(), Ready: true}
	for ; c.node.Notice().Version < siteversion.Third || beat.Seen == 0; time.Sleep(10 * time.Millisecond) {
		if orders := must(c.node.Heartbeat(c.Context(), beat)); orders != nil {
			beat.Seen = orders.Version
		}
	}
	return beat
}

func TestPackedMetricsReachTheLeader(t *testing.T) {
	c := newCluster(t)
	beat := c.settledBeat()
	beat.Metrics.Counters = map[string]int64{"bytes_in": 1234}
	must(c.node.Heartbeat(t.Context(), beat))
	if heard := c.servers[2].leader.Load().roster.view(time.Now()).Pulses["readout-0"]; heard.Metrics.Counters["bytes_in"] != 1234 {
		t.Errorf("the leader has %+v", heard.Metrics)
	}
	beat.PackedMetrics = []byte{9}
	_, err := rpc.Do(t.Context(), rpc.NewClient(c.site, must(credentials.Load(c.site.Credentials, credentials.Node)), site.Node{}), nodeapi.CallHeartbeat, beat, 0)
	c.want(err, rpc.ErrInvalid)
}

func TestOnlyProgramsThatUnderstandItGetAReplyWithoutABody(t *testing.T) {
	c := newCluster(t)
	beat := c.settledBeat()
	beat.Protocol, beat.Speaks = nodeapi.Protocol, siteversion.Spoken()
	config := must(credentials.Load(c.site.Credentials, credentials.Node)).ClientTLS()
	client := &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return link.DialTLS(ctx, site.Node{}, addr, config)
		},
	}}
	defer client.CloseIdleConnections()
	url := "https://" + c.servers[2].node.TLSAddr() + nodeapi.CallHeartbeat.Path
	for speaks, want := range map[string]string{"": "null\n", "1-2": "null\n", "2-3": ""} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(must(json.Marshal(beat)))))
		request.Header.Set(rpc.SpeaksHeader, speaks)
		response := must(client.Do(request))
		if body := must(io.ReadAll(response.Body)); string(body) != want || response.Body.Close() != nil {
			t.Errorf("a program that speaks %q gets %s, with %q", speaks, response.Status, body)
		}
	}
}
