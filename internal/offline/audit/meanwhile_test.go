package audit_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/storeclient"
)

// changingLedger calls change just after it has first listed blocks.
type changingLedger struct {
	*archivetest.Cluster
	change func()
}

func (l changingLedger) Blocks(ctx context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	defer l.change()
	return l.Cluster.Blocks(ctx, q)
}

func TestABlockThatMovesMeanwhileIsAuditedWhereItIsNow(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	moved := c.Block(1)
	moved.Archive = new(c.Put(t, segment.Archive, run.Blocks[1].Parcel))
	c.Reader.Ledger = changingLedger{c, sync.OnceFunc(func() {
		if err := errors.Join(os.Remove(c.Path(1, 0)), os.Remove(c.Path(1, 1))); err != nil {
			t.Error(err)
		}
		c.Set(moved)
	})}
	if r := mustRun(t, config(run, c)); r.Found > 0 || r.Copies != 2*r.Kept {
		t.Errorf("%+v", r)
	}
}

func TestAStoreThatDoesNotAnswerLeavesTheAuditUnfinishedAndViolatesNothing(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.Nodes.Stop(0)
	c.Nodes.Stop(1)
	r, err := audit.Run(t.Context(), config(run, c))
	if !errors.Is(err, storeclient.ErrUnanswered) || r.Found > 0 || r.Unread == 0 || r.Blocks != 4 {
		t.Errorf("%+v, %v", r, err)
	}
}

func TestADestinationThatDoesNotAnswerLeavesTheAuditUnfinishedAndViolatesNothing(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	b := c.Block(1)
	b.Freed = &model.Freed{URL: "s3://tape/run-1?region=r&endpoint=" + server.URL, Segment: b.Archive.Segment}
	c.Set(b)
	if r, err := audit.Run(t.Context(), config(run, c)); err == nil || r.Found > 0 || r.Unread == 0 {
		t.Errorf("%+v, %v", r, err)
	}
}
