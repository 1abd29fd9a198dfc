package transfer

// A transfer that is under way writes the whole manifest now and then. This file says when.

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

// longestCheckpointPeriod bounds how long a block that has been copied can wait to be listed, and so to be freed.
const longestCheckpointPeriod = 15 * time.Minute

// awaitCheckpoint waits until the next manifest is due, and returns false if ctx ends first. The wait grows with the run.
// Storage that keeps every version gets manifests at geometrically growing intervals, so that together they are only a few
// times the last one. But a manifest that vouches for a block which has since been flagged does not wait for that.
func (t *transfer) awaitCheckpoint(ctx context.Context) bool {
	due := time.Now()
	if t.writer.KeepsVersions() {
		due = due.Add(min(time.Since(t.began)/3, longestCheckpointPeriod))
	}
	for {
		var run model.RunInfo
		t.tell(func() { run = t.run })
		if !pace.Sleep(ctx, time.Second+time.Duration(min(run.Blocks, 30_000))*time.Millisecond) {
			return false
		}
		if t.tell(func() { run = t.run }); !time.Now().Before(due) || reflagged(t.lastWritten, run.Flags) {
			return true
		}
	}
}

// reflagged reports whether the flags differ in a block that had been checked when a run was described. A board that stays
// stuck changes the flags with every block, but only in those that have yet to be checked.
func reflagged(described model.RunInfo, flags model.BoardFlags) bool {
	before := described.Flags
	if before.Edition() == flags.Edition() {
		return false
	}
	for block := range described.Blocks {
		if !before.Unchecked(block) && (flags.Unchecked(block) || flags.BadIn(block) != before.BadIn(block)) {
			return true
		}
	}
	return false
}
