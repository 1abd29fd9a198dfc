package control

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

// The load was measured with four farm nodes, of which two could not bear it.
func TestOpenBugTwoRetirementsPassOnOneEstimateOfTheLoad(t *testing.T) {
	members := smallSite()
	refused := func(nodes ...string) bool {
		q := newStopQuestion(rollOf(members), members, nodes...)
		q.status.Loads = []model.Load{{Resource: model.FarmResource, Load: 0.61}}
		q.checkLastNodes(func(string) bool { return false }, model.Buffer{})
		return len(q.obstacles) > 0
	}
	if refused("farm-3") || !refused("farm-2", "farm-3") {
		t.Fatal("the site should spare one farm node, and not two")
	}
	members[slices.IndexFunc(members, func(m ledger.Member) bool { return m.Node.Name() == "farm-3" })].Standing = model.Retired
	openbug.Expect(t, !refused("farm-2"), "a second retirement is judged by the load from before the first")
}
