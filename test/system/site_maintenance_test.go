package system

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func statusOf(m *rig.Machines) model.Status { return rig.RowsOf[model.Status](m, "status")[0] }

func awaitSilent(m *rig.Machines, names ...string) {
	m.Helper()
	m.Eventually(fmt.Sprint("the silence of ", names), func() bool {
		return !slices.ContainsFunc(statusOf(m).Nodes, func(n model.NodeStatus) bool {
			return slices.Contains(names, n.Name) && n.SilentS < model.SilentAfter.Seconds()+1
		})
	})
}

func TestARackIsDrainedAndRebootedUnderBeamWithNothingCopied(t *testing.T) {
	t.Parallel()
	m := rig.StartRacks(t, rig.Small, "page_segments: 2\n")
	refused := func(command, cause string) {
		t.Helper()
		if said := m.Run(command+" --site site.yaml", 1); !strings.Contains(said, cause) {
			t.Errorf("`%s` says %q", command, said)
		}
	}
	m.Do("stage2 hold")
	m.Do("run start --all --wait 2m")
	m.Eventually("a backlog in pages", func() bool { return statusOf(m).Backlog.Pages >= 2 })
	refused("node ok-to-stop readout-0", "board mask")

	leader := statusOf(m).Leader
	rack := int(leader[len(leader)-1] - '0')
	machines, other := []string{leader, fmt.Sprint("farm-", rack), fmt.Sprint("store-", 2*rack)}, (rack+1)%3
	m.Do(fmt.Sprint("node drain --wait 2m --rack ", rack))
	if statusOf(m).Leader == leader {
		t.Errorf("%s is drained, and still leads", leader)
	}
	refused(fmt.Sprint("node drain --rack ", other), "one rack at a time")
	refused(fmt.Sprint("node ok-to-stop control-", other), "it needs 2")

	held, _ := filepath.Glob(m.Path(fmt.Sprintf("data/store-[%d%d]/buffer/*.seg", 2*rack, 2*rack+1)))
	places := func() (all []string) {
		for _, file := range held {
			copies, _ := filepath.Glob(m.Path("data/store-*/buffer/" + filepath.Base(file)))
			all = append(all, copies...)
		}
		return all
	}
	before := places()
	for _, name := range machines {
		m.Kill(name)
	}
	awaitSilent(m, machines...)
	refused(fmt.Sprint("node resume --wait 0s --rack ", rack), "not back yet")
	status := statusOf(m)
	if status.Storage.UnderReplicated == 0 || slices.ContainsFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "store_silent" }) {
		t.Errorf("with the rack down, storage is %+v, and the alarms are %+v", status.Storage, status.Alarms)
	}
	if added := slices.DeleteFunc(places(), func(file string) bool { return slices.Contains(before, file) }); len(held) == 0 || len(added) > 0 {
		t.Errorf("the rack holds %d segments, and these copies of them are new: %v", len(held), added)
	}

	for _, name := range machines {
		m.StartNode(name, "")
	}
	m.Do(fmt.Sprint("node resume --restarted --wait 2m --rack ", rack))
	m.Do(fmt.Sprint("node ok-to-stop --wait 2m --rack ", other))
	m.Do("stage2 resume")
	m.Do("run stop --drain")
	m.Do("audit")
}

func TestFillsStartAndEndWhileHardwareDiesForGood(t *testing.T) {
	t.Parallel()
	m := rig.StartRacks(t, rig.Small, "start_needs: {farm: 2, stores: 4}\nwrite_off_after: 10s\n")
	writtenOff := func(store string) func() bool {
		return func() bool { return strings.Contains(m.Do("history"), store+" has been out of order") }
	}
	m.Do("run start --all --wait 2m")
	m.AwaitBlocks(1, 1)
	m.Kill("farm-2")
	awaitSilent(m, "farm-2")
	m.KillDisk("store-0")
	m.Eventually("the write-off of store-0", writtenOff("store-0"))
	m.KillDisk("store-2")
	m.Do("run stop --drain")

	m.Do("run start")
	m.Kill("farm-1")
	m.AwaitBlocks(2, 1)
	m.Do("run stop --drain")
	awaitSilent(m, "farm-1")
	if said := m.Run("run start --wait 0s --site site.yaml", 1); !strings.Contains(said, "start_needs asks for 2; not ready: farm-1, farm-2") {
		t.Errorf("with one farm node left, the start says %q", said)
	}
	m.Run("disk format data/store-0", 0)
	m.Eventually("the return of store-0", func() bool { return strings.Contains(m.Do("history"), "store-0 works again") })
	m.Do("audit --run 1")
	m.Do("audit --run 2")
}
