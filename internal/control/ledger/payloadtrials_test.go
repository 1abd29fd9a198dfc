package ledger

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// wantTrial checks the first letters of stage two's payloads in each of a trial's versions.
func (r *gateRig) wantTrial(versions []string, want string) {
	r.Helper()
	got := make([]string, len(versions))
	for i, version := range versions {
		sets, err := r.PayloadsOf(version)
		r.must(err)
		for _, p := range sets[1] {
			got[i] += (p.Hash + "-")[:1]
		}
	}
	if strings.Join(got, " or ") != want {
		r.Errorf("the trial has %q, want %q", got, want)
	}
}

func TestAPayloadIsTriedBesideThoseThatItsBlockWouldUse(t *testing.T) {
	r := newGateRig(t, waitForever, conditions.Rule{Name: "gains", ReadIn: [2]bool{false, true}, Wait: true})
	r.beginRun(1)
	r.parkBlocks(2, 1, true)
	r.give("a", 1, ids.Range{})
	r.store("b", 0, 1)
	request := userapi.GivePayload{Name: "gains", Run: 2, Hash: hashOf("b")}
	trials, err := r.VersionsToTry(request, r.clock)
	r.must(err)
	r.wantTrial(trials[0], "ab or -b")

	request.With = map[string]string{"alignment": hashOf("c")}
	if _, err := r.GivePayload("job", request, r.clock); err == nil {
		t.Error("a payload that is not stored is given")
	}
	r.wantRanges(2, "0 waiting -, 0 waiting -")
	r.store("c", 0, 1)
	trials, err = r.VersionsToTry(request, r.clock)
	r.must(err)
	r.wantTrial(trials[0], "cb")
	_, err = r.GivePayload("job", request, r.clock)
	r.must(err)
	r.wantRanges(2, "0-end given c, 0-end given b")
}

func TestAMenuIsTriedWithThePayloadsThatStageTwoWouldGetUnasked(t *testing.T) {
	for rule, want := range map[conditions.Rule]string{
		{}: "a", {Wait: true}: "", {Wait: true, FallbackAfter: time.Hour}: "a", {Wait: true, FallbackAfter: time.Hour, FallbackToDefault: true}: "",
	} {
		rule.Name, rule.ReadIn[1] = "alignment", true
		r := newGateRig(t, rule)
		r.parkBlocks(1, 1, true)
		r.give("a", 1, ids.Range{})
		r.give("b", 10, ids.Range{})
		r.wantTrial(r.StageTwoTrial("v1", 0, r.clock), want)
		r.wantTrial(r.StageTwoTrial("v1", 10, r.clock), "b")
		r.must(r.HoldRun("op", 2, true, r.clock))
		r.wantTrial(r.StageTwoTrial("v1", 0, r.clock), "")
	}
}

func TestTheComingBlockIsJudgedWithItsOwnRunsMenuAndPayloads(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.fills.Get(1).Evidence.ClockIsSound = true
	r.PutMenu("op", model.Menu{Version: "v2", Conditions: []conditions.Rule{waitForever}}, r.clock)
	r.beginRun(1)
	r.give("a", 1, ids.Range{})
	r.pass(10 * time.Second)
	if coming := r.ComingJudging(r.clock); coming[0].Payloads.HashIn(1, "alignment") != hashOf("a") || len(coming[1].Payloads[1]) > 0 {
		t.Errorf("a block that waits would get %v", coming)
	}
	r.give("b", 2, ids.Range{})
	r.MoveBacklog("op", 2, []string{"v1"}, "v2", r.clock)
	if coming := r.ComingJudging(r.clock); coming[0].Menu != "v1" || coming[1].Menu != "v2" || coming[1].Payloads.HashIn(2, "alignment") != hashOf("b") {
		t.Errorf("after a payload and a move it would get %v", coming)
	}
}

func TestBetweenFillsNoPayloadCountsAsTheComingBlocks(t *testing.T) {
	r := newGateRig(t, conditions.Rule{Name: "alignment", ReadIn: [2]bool{true, true}})
	r.parkBlocks(1, 1, true)
	r.give("a", 1, ids.Range{})
	if coming := r.ComingJudging(r.clock)[1]; len(coming.Payloads[0])+len(coming.Payloads[1]) > 0 {
		t.Errorf("run 1's payload can switch a line off for any later run: %v", coming)
	}
}

func TestAMoveIsTriedWithItsOwnRunsPayloads(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(1, 1, true)
	r.give("b", 2, ids.Range{})
	if own, coming := r.WithParkedPayloads("v1", 1), r.WithNewestPayloads("v1", r.clock); own != "v1" || own == coming {
		t.Errorf("the move is tried as %s, and the coming block has %s", own, coming)
	}
}
