package view

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestARoleIsNoFurtherPartyBesideItsOwnNodes(t *testing.T) {
	nodes := model.Parties(model.PartyNode, "farm-0", "farm-1", "farm-2")
	for role, want := range map[site.Role]string{site.Farm: "farm-0, farm-1, farm-2", site.Store: "farm-0, farm-1, farm-2 and 1 more"} {
		record := model.AlarmRecord{Alarm: model.Alarm{Parties: append(nodes, model.Parties(model.PartyRole, role)...)}}
		if got := AtItsWorst(record); got != " (at fault: "+want+")" {
			t.Errorf("with the role %s, the parties are %q", role, got)
		}
	}
}
