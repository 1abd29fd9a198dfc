package quorum

import (
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestAReplacedMachineThatBootsAgainTakesNoPart(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	c.kill(2)
	file, earlier := *c.site, *c.site.Site
	file.Site, earlier.Nodes, earlier.Dir = &earlier, slices.Clone(earlier.Nodes), t.TempDir()
	must(t, file.Save(filepath.Join(file.Dir, site.FileName)))
	old := &cluster{t: t, site: &file, members: c.members, procs: make([]*process, 3), confirmed: map[int]bool{}, logs: make([]string, 3)}
	c.move(2)
	for _, i := range []int{2, 0, 1} {
		c.kill(i)
		c.start(i)
		c.awaitVoting()
	}
	old.start(2)
	defer old.kill(2)
	old.awaitAction(2, awaitSeat)
	c.needs(2)
}

func TestOneMachineAtATimeHasAMembersSeat(t *testing.T) {
	member := site.Node{Role: site.Control, Host: "listed", Port: 1}
	listed, moved := sender{member: member, addr: member.ExtraAddr()}, sender{member: member, addr: "moved:3"}
	nobody, s := func(string) bool { return false }, &seat{}
	tenure, err := s.claim(listed, nobody)
	must(t, err)
	if _, err := s.claim(moved, nobody); err != nil || tenure.Err() == nil {
		t.Errorf("the successor of a silent machine gets %v, and the tenure of that machine %v", err, tenure.Err())
	}
	if _, err := s.claim(listed, nobody); err == nil {
		t.Error("a machine that was only cut off goes on without rejoining")
	}
	if _, err := s.claim(sender{member, "third:3", true}, func(addr string) bool { return addr == moved.addr }); err == nil {
		t.Error("a third machine takes the seat from one that answers")
	}
	listed.rejoining, moved.rejoining = true, true
	_, err = s.claim(listed, nobody)
	must(t, err)
	if _, err := s.claim(moved, nobody); err == nil {
		t.Error("a moment's silence costs a contested seat")
	}
}
