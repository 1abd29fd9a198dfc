package stagetwo

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// The node cannot know whether the event or its own machine is to blame.
func TestAPanicAmongSoundEventsNeedsASecondNodesWord(t *testing.T) {
	n := start(t)
	task := toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: {Fault: menutest.Panic}, 4: wanted})))
	task.Lease = 1
	n.tasks[false] <- &task
	commit, committed := (<-n.answers).(api.Commit)
	openbug.Expect(t, committed && len(commit.Suspects) == 0, "one node's panic sends an event to debug for good")
}
