package control

import (
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestARepeatedCommandDoesNotUndoAColleagues(t *testing.T) {
	c := newCluster(t)
	hold := rpc.AsOneCommand(t.Context())
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	c.want(c.operator.HoldStageTwo(t.Context(), false), nil)
	c.want(c.operator.HoldStageTwo(hold, true), nil)
	if changes := must(c.reader.History(t.Context())); changes[len(changes)-1].Action != "stage2 resume" {
		t.Errorf("the history is %+v", changes)
	}
}

func TestARepeatedAcknowledgementDoesNotActAgain(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	seen := rpc.AsOneCommand(ctx)
	c.want(c.operator.HoldStageTwo(ctx, true), nil)
	c.want(c.operator.Acknowledge(seen, "stage2_held"), nil)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "stage2_held"), nil) // which, like a worsening, ends the first
	c.store.mu.Lock()
	c.store.refuse = func(map[string][]byte) bool { return true } // so another leader gets the repeat
	c.store.mu.Unlock()
	must(c.reader.Status(ctx))
	c.want(c.operator.Acknowledge(seen, "stage2_held"), nil)
	for _, a := range must(c.reader.Status(ctx)).Alarms {
		if a.Name == "stage2_held" && a.AcknowledgedBy != "node (ada)" {
			t.Errorf("the repeat has acted: %+v", a)
		}
	}
}

func TestARepeatedScrubBeginsNoOther(t *testing.T) {
	c, once := newCluster(t), rpc.AsOneCommand(t.Context())
	if first, again := must(c.operator.Scrub(once)), must(c.operator.Scrub(once)); first != again {
		t.Errorf("the scrubs are %d and %d", first, again)
	}
}

func TestARepeatIsKnownHoweverItsJSONIsSpelt(t *testing.T) {
	c := newCluster(t)
	config := must(credentials.Load(c.site.Credentials, credentials.Operator)).ClientTLS()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, TLSNextProto: map[string]func(string, *tls.Conn) http.RoundTripper{}}}
	defer client.CloseIdleConnections()
	must(c.reader.Status(t.Context()))
	for _, body := range []string{`{"held": true, "run": 0}`, `{"run":0,"held":true}`} {
		url := "https://" + c.site.Of(site.Control)[2].TLSAddr() + userapi.CallHoldStageTwo.Path
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))
		request.Header.Set(rpc.CommandHeader, "one command")
		reply := must(client.Do(request))
		if c.want(reply.Body.Close(), nil); reply.StatusCode != http.StatusOK {
			t.Fatal(reply.Status)
		}
		c.want(c.operator.HoldStageTwo(t.Context(), false), nil)
	}
	holds := slices.DeleteFunc(must(c.reader.History(t.Context())), func(change model.Change) bool { return change.Action != "stage2 hold" })
	if len(holds) != 1 {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestARepeatThatFailsItsChecksIsNoRefusalOfTheCommand(t *testing.T) {
	c, once := newCluster(t), rpc.AsOneCommand(t.Context())
	use := func(text []byte) {
		must(c.operator.SwitchMenu(t.Context(), must(c.operator.PutMenu(t.Context(), "m", text)).Version))
	}
	use([]byte("{name: m, streams: {s: {priority: protected}}, lines: [{name: soft, stream: s, sample: 2}, {name: other, stream: s, sample: 3}]}"))
	must(c.operator.SwitchLines(once, userapi.SwitchLines{Lines: []string{"soft"}}))
	use(menu.None)
	_, err := c.operator.SwitchLines(once, userapi.SwitchLines{Lines: []string{"soft"}})
	if refusal, is := errors.AsType[*rpc.Error](err); err != nil && (!is || !refusal.OutcomeUnknown) {
		t.Errorf("the repeat of a command that has acted gives %#v", err)
	}
}
