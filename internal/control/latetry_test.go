package control

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"testing"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestATryOfACommandThatALaterOneHasOvertakenIsNotObeyed(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	config := must(credentials.Load(c.site.Credentials, credentials.Operator)).ClientTLS()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{}}}
	defer client.CloseIdleConnections()
	try := func(number, path string) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.site.Of(site.Control)[2].TLSAddr()+path, bytes.NewReader([]byte("{}"))))
		request.Header.Set("Kestrel-Try", "crew "+number)
		c.want(must(client.Do(request)).Body.Close(), nil)
	}
	try("2", userapi.CallHoldStageTwo.Path)
	if try("1", userapi.CallStopRun.Path); must(c.reader.Runs(t.Context()))[0].Stop {
		t.Fatal("a try that came after a later one has stopped the run")
	}
	if try("3", userapi.CallStopRun.Path); !must(c.reader.Runs(t.Context()))[0].Stop {
		t.Fatal("the newest try was not obeyed")
	}
}
