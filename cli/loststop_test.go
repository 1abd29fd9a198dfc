package cli

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// stopBefore gives `run stop` to a control that loses its first answer, and lists these runs.
func stopBefore(t *testing.T, runs ...model.RunInfo) (said string, err error) {
	var tried atomic.Bool
	return askStub(t, "run stop", func(w http.ResponseWriter, path string) any {
		if path != userapi.CallStopRun.Path {
			return runs
		} else if !tried.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set(rpc.UnchangedHeader, "1")
		return model.Run{Number: 1, Period: model.Period{Ended: true}}
	})
}

func TestAStopWhoseAnswerWasLostDoesNotDenyItsEffect(t *testing.T) {
	if said, err := stopBefore(t, model.RunInfo{Run: model.Run{Number: 1, Period: model.Period{Ended: true}}}); err != nil || !strings.HasPrefix(said, "run 1 has ended") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestAStopSaysSoIfARecoveryHasLostItsRun(t *testing.T) {
	if said, err := stopBefore(t); err == nil || !strings.Contains(err.Error(), "no longer knows run 1") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestAStopNamesTheTailThatItHasLeft(t *testing.T) {
	stopped := model.RunInfo{Run: model.Run{Number: 1, Period: model.Period{Ended: true}}, Fill: 1}
	tail := model.RunInfo{Run: model.Run{Number: 2, Period: model.Period{Ended: true}}, Fill: 1, Late: true}
	tail.IDs.First, tail.IDs.End = 100, 140
	if said, err := stopBefore(t, stopped, tail); err != nil || !strings.Contains(said, "40 more events after the stop, which are in run 2") {
		t.Errorf("it says %q, %v", said, err)
	}
}
