package cli

import (
	"context"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestRecoverSaysWhatItHasDoneUnderAnOlderLeaderToo(t *testing.T) {
	done := userapi.Recovery{Done: true, Last: model.Change{Seq: 7}}
	for want, replies := range map[string][]userapi.Recovery{"the ledger is recovered": {{Stale: true}, done}, "Nothing to do": {done}} {
		cmd, _, _ := capturedCommand(t)
		state, err := awaitRecovery(cmd, userapi.Recover{}, func(context.Context, userapi.Recover) (next userapi.Recovery, _ error) {
			next, replies = replies[0], replies[1:]
			return next, nil
		})
		if said := describeRecovery(state); err != nil || !strings.HasPrefix(said, want) {
			t.Errorf("it says %q and %v, and not %q", said, err, want)
		}
	}
}

func TestRecoverWarnsOfLostCommitsThatANewLeaderHasFound(t *testing.T) {
	state := userapi.Recovery{Done: true, MayHaveLost: true}
	cmd, _, warnings := capturedCommand(t)
	noticeLostCommits(cmd, state)
	if said := describeRecovery(state); strings.Contains(said, "Nothing to do") || !strings.Contains(warnings.String(), "may be lost") {
		t.Errorf("it says %q, and warns %q", said, warnings)
	}
}
