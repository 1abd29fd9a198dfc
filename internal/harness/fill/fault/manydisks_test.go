package fault

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestKillDiskHitsDisksAndOtherStepsWholeProcesses(t *testing.T) {
	sc, err := scenario.Parse("test", []byte(`{cluster: {store: 3, disks: 12}, steps: [
		{at: 1s, do: kill_disk, role: store, rack: 1, count: 11}, {at: 2s, do: kill, role: store, rack: 1, count: 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := sitefile.Local(sc, t.TempDir())
	if plan, err := NewPlan(sc, s.Site); err != nil || len(plan[0].Nodes) != 11 || !slices.Equal(plan[1].Nodes, s.Of(site.Store)[12:24]) {
		t.Errorf("the plan is %+v, %v", plan, err)
	}
}

func TestAKilledDiskIsReplacedByAnother(t *testing.T) {
	dir := t.TempDir()
	old, err := disks.Format(dir)
	if err != nil || killDisk(dir) != nil {
		t.Fatal("cannot kill the disk: ", err)
	}
	if _, err := disks.Read(dir); err == nil {
		t.Error("the disk is still there")
	}
	err = replaceDisk(dir)
	if label, _ := disks.Read(dir); err != nil || label.ID == "" || label.ID == old.ID {
		t.Errorf("disk %s was replaced by %+v, %v", old.ID, label, err)
	}
}
