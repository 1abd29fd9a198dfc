package control

import (
	"slices"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	_ "valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func withHistogram(name string) []byte {
	return []byte(string(menu.None) + "\nhistograms: {" + name + ": {of: jets, x: et, bins: [10, 0, 500]}}\n")
}

func (c *cluster) putWithHistogram(name string) model.Menu {
	return must(c.operator.PutMenu(c.Context(), "none", withHistogram(name)))
}

// wantHistogram also checks how many edits the history has.
func (c *cluster) wantHistogram(version, name string, edits int) {
	c.Helper()
	if specs := must(c.reader.MenuHistograms(c.Context(), version)).Specs; specs[0].Name != name {
		c.Errorf("the menu has the histogram %s, and should have %s", specs[0].Name, name)
	}
	noted := slices.DeleteFunc(must(c.reader.History(c.Context())), func(change model.Change) bool { return change.Action != "histograms edit" })
	if len(noted) != edits {
		c.Errorf("the history should have %d edits, and has %v", edits, noted)
	}
}

func TestOnlyACommandThatSucceedsEditsTheHistograms(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	version := c.putWithHistogram("first").Version
	second := c.putWithHistogram("second")
	c.wantHistogram(version, "first", 0)
	c.want(errOf(c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Run: 7, Menu: version, Histograms: second.Histograms, Force: true})), rpc.ErrNotFound)
	c.want(errOf(c.operator.StartRun(ctx, userapi.StartRun{Menu: version, Histograms: second.Histograms})), rpc.ErrNotReady)
	c.want(errOf(c.operator.SwitchToStored(ctx, model.Menu{Version: version, Histograms: &model.FileHistograms{Watch: []byte("histograms: 7")}})), rpc.ErrInvalid)
	ofAnotherMenu := &model.FileHistograms{Watch: []byte("histograms: {z: {of: jets, x: et, bins: [10, 0, 500], line: z}}")}
	c.want(errOf(c.operator.SwitchToStored(ctx, model.Menu{Version: version, Histograms: ofAnotherMenu})), rpc.ErrInvalid)
	c.wantHistogram(version, "first", 0)

	defer c.nodesListen()()
	for _, role := range site.Roles {
		c.beat(role, telemetry.Snapshot{})
	}
	start := userapi.StartRun{Token: "once", Menu: version, Histograms: second.Histograms}
	must(c.operator.StartRun(ctx, start))
	must(c.operator.SwitchToStored(ctx, second))
	c.wantHistogram(version, "second", 1)
	must(c.operator.SwitchToStored(ctx, c.putWithHistogram("third")))
	must(c.operator.StartRun(ctx, start))
	must(c.operator.SwitchMenu(ctx, version))
	c.wantHistogram(version, "third", 2)
	must(c.operator.MoveBacklog(ctx, userapi.MoveBacklog{Menu: version, Histograms: second.Histograms, Force: true}))
	c.wantHistogram(version, "second", 3)
}

// A script states no site versions, and may follow the manual of a release whose commands took no histograms.
func TestTheHistogramsThatAScriptStoresCountAtOnce(t *testing.T) {
	c := newCluster(t)
	version := c.putWithHistogram("first").Version
	l, script := c.servers[len(c.servers)-1].leader.Load(), caller{ctx: t.Context(), who: "script", changed: new(atomic.Bool)}
	must(l.putMenu(script, userapi.MenuFile{Name: "none", Text: withHistogram("second")}))
	c.wantHistogram(version, "second", 1)
}
