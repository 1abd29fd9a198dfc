package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// relist restarts the rig's ledger with the nodes of a role on these hosts, and describes them.
func (r *rig) relist(role site.Role, hosts string) string {
	var nodes []site.Node
	for _, n := range r.config.Nodes {
		if n.Role != role {
			nodes = append(nodes, n)
		}
	}
	for i, host := range strings.Fields(hosts) {
		nodes = append(nodes, site.Node{Role: role, Index: i, Host: host, Port: 1, Rack: i % 3})
	}
	r.config.Nodes = nodes
	r.elect()
	var found []string
	for _, m := range r.Members() {
		if m.Node.Role == role {
			found = append(found, fmt.Sprint(m.Node.Index, m.Node.Host, map[bool]string{true: "-retired"}[m.Standing == model.Retired]))
		}
	}
	return strings.Join(found, " ")
}

func TestAFarmNodesStandingFollowsItsAddress(t *testing.T) {
	r := newRig(t, 1)
	r.relist(site.Farm, "a b c d")
	r.pass(time.Second)
	for _, name := range []string{"farm-0", "farm-2"} {
		r.must(r.SetStanding("op", userapi.SetStanding{Node: name, Standing: model.Retired}, r.clock))
	}
	for range 2 { // the second leader reads what the first has stored
		if got := r.relist(site.Farm, "b c d"); got != "0b 1c-retired 2d" {
			t.Errorf("the farm is %s", got)
		}
	}
}

func TestAStoresNumberDoesNotFollowItsPlace(t *testing.T) {
	r := newRig(t, 1)
	r.relist(site.Store, "a b c d e f")
	for i, d := range r.disks {
		d.node.Host, d.node.Port, d.next.Boot = string(rune('a'+i)), 1, 7
		d.node.RackByTurn = true // as in relist
	}
	r.pass(time.Second)
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "store-0", Standing: model.Retired}, r.clock))
	r.pass(time.Second)
	for _, step := range [][2]string{
		{"b c d e f", "0a-retired 1b 2c 3d 4e 5f"},
		{"f e d c b", "0a-retired 1b 2c 3d 4e 5f"},
		{"new b c d e f", "0a-retired 1b 2c 3d 4e 5f 6new"},
		{"a b moved d e f", "0a-retired 1b 2c 3d 4e 5f 6moved"},
		{"b c d e f new", "0a-retired 1b 2c 3d 4e 5f 6new"},
	} {
		if got := r.relist(site.Store, step[0]); got != step[1] {
			t.Errorf("with %q the stores are %s", step[0], got)
		}
	}
	r.pass(time.Second)
	for host, want := range map[string]int{"c": 2, "new": 6, "unlisted": 7} {
		orders, err := r.StoreSync(nodeapi.StoreSync{Node: site.Node{Role: site.Store, Index: 1, Host: host, Port: 1}}, r.clock)
		if err != nil || !orders.Held || orders.Renumber == nil || *orders.Renumber != want {
			t.Errorf("an empty disk at %s is told %+v, %v", host, orders, err)
		}
	}
	copied := nodeapi.StoreSync{Node: site.Node{Role: site.Store, Index: 1, Host: "new", Port: 1}, Ledger: "test"}
	if _, err := r.StoreSync(copied, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("a second store-1 is told %v", err)
	}
}

func TestTwoEmptyDisksNeverGetOneNumber(t *testing.T) {
	r := newRig(t, 1)
	number := func(index int, host string) int {
		orders, err := r.StoreSync(nodeapi.StoreSync{Node: site.Node{Role: site.Store, Index: index, Host: host, Port: 1}}, r.clock)
		if r.must(err); orders.Renumber != nil {
			return *orders.Renumber
		}
		return index
	}
	if got := fmt.Sprint(number(5, "a"), number(6, "b"), number(6, "a"), number(7, "a"), number(5, "a")); got != "6 6 7 7 7" {
		t.Errorf("the numbers are %s", got)
	}
}

func TestAStoresOldMachineNeverOustsIt(t *testing.T) {
	r := newRig(t, 1)
	at := func(hosts string) {
		r.relist(site.Store, hosts)
		for i, host := range strings.Fields(hosts) {
			r.disks[i].node.Host, r.disks[i].node.Port = host, 1
		}
		r.pass(time.Second)
	}
	at("a b c d e f")
	old := nodeapi.StoreSync{Node: r.disks[0].node, Disk: r.disks[0].id, Ledger: "test", Boot: 9, Mirror: r.disks[0].replica.Report()}
	at("new b c d e f")
	knock := func(when string) {
		t.Helper()
		orders, err := r.StoreSync(old, r.clock)
		if m, _ := r.Member("store-0"); m.Node.Host != "new" || err == nil && (!orders.Held || !orders.NewID || *orders.Renumber == 0) {
			t.Fatalf("%s, the old machine is taken for store-0", when)
		}
	}
	r.elect()
	knock("under a new leader")
	r.relist(site.Store, "a b c d e f")
	knock("under a leader with the old site file")
	r.pass(time.Second)
	r.silence(0)
	r.pass(2 * tracker.SilentAfter)
	knock("while the new one is down")
	r.relist(site.Store, "a b c d e f")
	r.pass(2 * tracker.SilentAfter)
	if _, err := r.StoreSync(old, r.clock); err != nil {
		t.Errorf("listed again in place of a silent store, it is told %v", err)
	}
}

func TestAReadoutsAbsenceDoesNotPassToTheNextMachine(t *testing.T) {
	r := newRig(t, 1)
	r.relist(site.Readout, "a b c")
	r.pass(time.Second)
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "readout-0", Standing: model.Absent}, r.clock))
	if r.relist(site.Readout, "a b c"); len(r.Orders().Absent) != 1 {
		t.Errorf("with the same file %v are absent", r.Orders().Absent)
	}
	if r.relist(site.Readout, "b c"); len(r.Orders().Absent) != 0 {
		t.Errorf("without its entry %v are absent", r.Orders().Absent)
	}
}

func TestANewEntryNeverTakesTheNumberOfAStoreThatJoined(t *testing.T) {
	r := newRig(t, 1)
	r.relist(site.Store, "a b c d e f")
	for i, d := range r.disks {
		d.node.Host, d.node.Port = string(rune('a'+i)), 1
	}
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "joined", Port: 1})
	r.pass(time.Second)
	if got := r.relist(site.Store, "a b c d e f new"); got != "0a 1b 2c 3d 4e 5f 6joined 7new" {
		t.Errorf("the stores are %s", got)
	}
}

// placeStores gives the rig's stores these hosts.
func (r *rig) placeStores(hosts string) {
	r.relist(site.Store, hosts)
	for i, host := range strings.Fields(hosts) {
		r.disks[i].node.Host, r.disks[i].node.Port, r.disks[i].node.RackByTurn = host, 1, true
	}
	r.pass(time.Second)
}

// startEmpty starts a store on an empty disk, and returns the number that it gets.
func (r *rig) startEmpty(index int, host string) int {
	node := site.Node{Role: site.Store, Index: index, Host: host, Port: 1, RackByTurn: true}
	orders, err := r.StoreSync(nodeapi.StoreSync{Node: node}, r.clock)
	if r.must(err); orders.Renumber != nil {
		node.Index = *orders.Renumber
	}
	r.addDisk(node)
	r.pass(time.Second)
	return node.Index
}

func TestAnEmptyDiskNeverTakesTheNumberOfAStoreThatIsMoving(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.disks[1].silent = true
	for range 2 { // the second leader reads what the first has stored
		r.relist(site.Store, "a new c d e f x moved")
		r.pass(2 * tracker.SilentAfter)
	}
	if got := r.startEmpty(1, "new"); got == 1 {
		t.Fatal("the empty disk is store-1")
	}
	r.disks[1].node.Host, r.disks[1].silent = "moved", false
	r.pass(time.Second)
	if got := r.relist(site.Store, "a new c d e f x moved"); got != "0a 1moved 2c 3d 4e 5f 6x 8new" {
		t.Errorf("the stores are %s", got)
	}
}

func TestAnEmptyDiskAtANewAddressIsANewStore(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.disks[1].silent = true
	r.relist(site.Store, "a new c d e f")
	r.pass(2 * tracker.SilentAfter)
	if got := r.startEmpty(1, "new"); got != 6 {
		t.Errorf("it is store-%d", got)
	}
}

func TestANewEntryNeverTakesTheNumberOfAStoreThatJoinedAnEarlierRelease(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "joined", Port: 1})
	r.pass(time.Second)
	joined := r.members.ByName["store-6"]
	joined.RanAt = ""
	r.members.Save(joined)
	if got := r.relist(site.Store, "a b c d e f new"); got != "0a 1b 2c 3d 4e 5f 6joined 7new" {
		t.Errorf("the stores are %s", got)
	}
}

func TestStoresThatHaveNeverRunDoNotHoldUpALeader(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a b c d e f g h")
	if r.pass(time.Second); r.commits.Current() {
		t.Error("they were given no time to call")
	}
	if r.pass(2 * tracker.SilentAfter); !r.commits.Established() {
		t.Errorf("the leader waits for %v", r.staleCheck.Unchecked())
	}
}

func TestStoresThatHaveNeverRunDoNotHoldUpTheAllClear(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a b c d e f g h")
	r.pass(time.Minute)
	if status := r.Status(r.clock); len(status.Backlog.Awaited) > 0 || !status.Storage.AllClear(0) {
		t.Errorf("%v are awaited, and storage is %+v", status.Backlog.Awaited, status.Storage)
	}
}

func TestWritersAreToldOfANewStoreOnlyOnceItHasCalled(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a b c d e f g h")
	r.pass(time.Minute)
	r.elect()
	if r.pass(time.Minute); len(r.Orders().Stores) != 6 {
		t.Errorf("writers are told of %v", r.Orders().Stores)
	}
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "g", Port: 1})
	if r.pass(time.Second); len(r.Orders().Stores) != 7 {
		t.Errorf("once one has called, they are told of %v", r.Orders().Stores)
	}
}
