package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestAMenuWhoseSummariesCouldOverfillABlockIsNeverUsed(t *testing.T) {
	c, ctx := newCluster(t, func(s *site.Site) { s.Rate, s.PeakRate, s.Block = 1e6, 1e6, time.Hour }), t.Context()
	put := func(sample int, keep string) string {
		const text = "name: m\nstreams: {s: {priority: protected%s}}\nlines: [{name: a, stream: s, sample: %d}]"
		return must(c.operator.PutMenu(ctx, "m", fmt.Appendf(nil, text, keep, sample))).Version
	}
	const keep = ", keep: {boards: 0}"
	refused := func(what string, err error) {
		if !strings.Contains(fmt.Sprint(err), "1800000000 summaries in a block") {
			t.Errorf("%s gives %v", what, err)
		}
	}
	refused("a start", errOf(c.operator.StartRun(ctx, userapi.StartRun{Menu: put(2, keep)})))
	c.startRun()
	must(c.operator.SwitchMenu(ctx, put(5, keep)))
	must(c.operator.SwitchMenu(ctx, put(2, "")))
	refused("a switch", errOf(c.operator.SwitchMenu(ctx, put(2, keep))))
	refused("a move", errOf(c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: put(2, keep), Force: true})))
}
