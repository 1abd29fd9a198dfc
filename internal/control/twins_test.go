package control

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestASecondMachineUnderAControlNodesNameIsNamed(t *testing.T) {
	d := newDoor(t)
	member := &nodeapi.Heartbeat{Node: d.site.Of(site.Control)[0], Ready: true}
	replaced := &nodeapi.Heartbeat{Node: member.Node}
	replaced.Node.Host = "replaced"
	d.knock(time.Second, replaced, member)
	if misfits, _ := d.roster.recentMisfits(d.now); len(misfits) != 1 || !strings.Contains(misfits[0].Cause, "machine at replaced:") {
		t.Errorf("the misfits are %+v", misfits)
	}
}
