package control

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestAMoveReachesEveryVersionOfAMenuWhoseLinesGoOffAndOn(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	// Whether a line is switchable is no part of stage one.
	put := func(first, second string) string {
		text := "name: m\nstreams: {s: {priority: protected}}\nlines:\n- {name: a, stream: s, sample: 2" + first + "}\n- {name: b, stream: s, sample: 3" + second + "}\n"
		return must(c.operator.PutMenu(ctx, "m", []byte(text))).Version
	}
	const other, off = ", switchable: true", ", enabled: false"
	c.startRun()
	must(c.operator.SwitchMenu(ctx, put("", "")))
	_, err := c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: put(other, off)})
	c.want(err, rpc.ErrConflict)

	must(c.operator.SwitchLines(ctx, userapi.SwitchLines{Lines: []string{"b"}}))
	moved := must(c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: put(other, "")}))
	if want := (userapi.Variant{From: put("", off), To: put(other, off)}); len(moved.Variants) != 1 || moved.Variants[0] != want {
		t.Errorf("with a line off, the move gave %+v; want the variant %+v", moved, want)
	}
	must(c.operator.SwitchLines(ctx, userapi.SwitchLines{Lines: []string{"a"}}))
	want := "from " + put(off, off) + " to " + put(other+off, off)
	for _, change := range must(c.reader.History(ctx)) {
		if strings.HasSuffix(change.Detail, want) {
			return
		}
	}
	t.Errorf("a line that went off ended the move: the history has none %s", want)
}

func TestAMoveIsRefusedIfASwitchHasOvertakenItsTrial(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	put := func(first, second bool) string {
		const text = "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: a, stream: s, sample: 2, switchable: %t}, {name: b, stream: s, sample: 3, switchable: %t}]"
		return must(c.operator.PutMenu(ctx, "m", fmt.Appendf(nil, text, first, second))).Version
	}
	coming := func() []string { return must(c.operator.Runs(ctx))[0].ComingMenus }
	c.startRun()
	must(c.operator.SwitchMenu(ctx, put(false, false)))
	tried := coming()
	must(c.operator.SwitchMenu(ctx, put(true, false)))
	_, err := c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: put(true, true), Force: true, Tried: tried})
	c.want(err, rpc.ErrConflict)
	must(c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: put(true, true), Force: true, Tried: append(tried, coming()...)}))
}
