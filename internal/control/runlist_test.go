package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/siteversion"
)

func TestRepliesDoNotRepeatThePartsForEveryRun(t *testing.T) {
	const runs = 8
	names := parts.Names{}
	for i := range 2000 {
		names[fmt.Sprint("part", i)] = "0-3"
	}
	c := newCluster(t, func(s *site.Site) { s.Parts = names })
	c.startRun()
	defer c.nodesListen()()
	for i := range runs - 1 {
		must(c.operator.StartRun(t.Context(), userapi.StartRun{Token: fmt.Sprint(i), Next: true}))
	}
	listed := must(c.reader.Runs(t.Context()))
	if len(listed) != runs || slices.ContainsFunc(listed, func(r model.RunInfo) bool { return r.AsBefore || !reflect.DeepEqual(r.Detector.Parts, names) }) {
		t.Errorf("a client gets %d runs, or one without the parts", len(listed))
	}

	l, once := c.servers[len(c.servers)-1].leader.Load(), len(must(json.Marshal(names)))
	ask := func(newest siteversion.Version) []model.RunInfo {
		return must(l.runs(caller{ctx: t.Context(), speaks: siteversion.Range{Newest: newest}}, rpc.None{}))
	}
	if size := len(must(json.Marshal(ask(siteversion.Fourth)))); size > 2*once {
		t.Errorf("the list of runs has %d bytes, where the parts have %d", size, once)
	}
	for _, version := range []siteversion.Version{0, siteversion.Third} {
		if last := ask(version)[runs-1]; !reflect.DeepEqual(last.Detector.Parts, names) {
			t.Errorf("a program that speaks site version %d gets a run without its parts", version)
		}
	}
	if past := must(c.reader.Past(t.Context(), 0)).Runs; len(past) != runs || len(must(json.Marshal(past))) > once {
		t.Errorf("the trends have %d runs in %d bytes", len(past), len(must(json.Marshal(past))))
	}
}

// leavingReader is a caller who hangs up after some bytes.
type leavingReader struct {
	http.ResponseWriter
	after, offered int
}

func (r *leavingReader) Write(p []byte) (int, error) {
	if r.offered += len(p); r.offered > r.after {
		return 0, http.ErrHandlerTimeout
	}
	return len(p), nil
}

func TestAReadersReplyIsEncodedOnlyAsFastAsItIsRead(t *testing.T) {
	list := slices.Repeat([]model.RunInfo{{StartedBy: "<ada>\xff"}}, 50_000)
	whole := httptest.NewRecorder()
	if err := writeReply(whole, rpc.ForReaders, list); err != nil || strings.ReplaceAll(whole.Body.String(), "\ufffd", `\ufffd`) != string(must(json.Marshal(list)))+"\n" {
		t.Errorf("the reply differs from what package json writes, or fails with %v", err)
	}
	reader := &leavingReader{after: 100 << 10}
	if err := writeReply(reader, rpc.ForReaders, list); err == nil || reader.offered > 2*reader.after {
		t.Errorf("%d bytes were encoded for a reader who took %d, and the error is %v", reader.offered, reader.after, err)
	}
}
