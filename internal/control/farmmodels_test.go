package control

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/program"
)

func TestAMenuIsRefusedIfANodeOfTheSameProgramCannotRunIt(t *testing.T) {
	var f farmMenus
	programs := map[string]string{"farm-0": program.ID(), "farm-1": program.ID(), "farm-2": program.ID()} // the last never calls
	answer := func(node string, refusals map[string]string) []string {
		asked, _ := f.hear(nodeapi.MenuAnswers{Node: node, Program: program.ID(), Refusals: refusals})
		return asked
	}
	f.ask("v")
	if answer("farm-0", nil); !slices.Equal(answer("farm-1", nil), []string{"v"}) {
		t.Fatal("the node is not asked")
	}
	if _, unanswered, patience := f.objections("v", programs); len(unanswered) > 0 || patience != firstAnswerWait {
		t.Errorf("with no answer it demands %v, and waits %v", unanswered, patience)
	}
	answer("farm-1", map[string]string{"v": "other rows"})
	if _, _, patience := f.objections("v", programs); patience != lastAnswerWait {
		t.Errorf("with one answer it waits %v", patience)
	}
	answer("farm-0", map[string]string{"v": ""})
	if byReason, _, patience := f.objections("v", programs); !slices.Equal(byReason["other rows"], []string{"farm-1"}) || patience != 0 {
		t.Errorf("the objections are %v, and it waits %v", byReason, patience)
	}
	answer("farm-1", nil) // it has restarted
	if byReason, _, _ := f.objections("v", programs); len(byReason) > 0 {
		t.Errorf("the objections are still %v", byReason)
	}
}
