package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAnAnswerFromBeforeAMenuGotMoreFingerprintsDoesNotCount(t *testing.T) {
	var f farmMenus
	answer := nodeapi.MenuAnswers{Node: "farm-0", Program: "p", Refusals: map[string]string{"v": ""}}
	f.ask("v")
	f.hear(answer)
	f.askAfresh("v")
	for _, want := range []int{1, 0} { // the call that control was holding, and the next
		questions, _ := f.hear(answer)
		if _, silent, _ := f.objections("v", map[string]string{"farm-0": "p"}); len(questions) != want || len(silent) != want {
			t.Errorf("it asks about %q and waits for %q, want %d of each", questions, silent, want)
		}
	}
}
