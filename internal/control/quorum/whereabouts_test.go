package quorum

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestAMemberIsSaidToBeWhereItsSeatIsHeld(t *testing.T) {
	still, listed := site.Node{Role: site.Control, Host: "a", Port: 10}, site.Node{Role: site.Control, Index: 1, Host: "b", Port: 10}
	moved := site.Node{Role: site.Control, Index: 1, Host: "::1", Port: 70}
	m := &Member{members: []site.Node{still, listed}, seats: make([]seat, 2)}
	_, err := m.seats[1].claim(sender{member: listed, addr: moved.ExtraAddr()}, func(string) bool { return false })
	must(t, err)
	if got := m.Whereabouts(); !slices.Equal(got, []site.Node{still, moved}) {
		t.Errorf("the members are at %+v", got)
	}
}
