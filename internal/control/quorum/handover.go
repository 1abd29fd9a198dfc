package quorum

import (
	"context"
	"fmt"
)

// HandOver has the named member lead in place of this one. It returns when that member leads, or ctx ends. This member
// takes no commits for up to an election's time if the other does not take over.
func (m *Member) HandOver(ctx context.Context, to string) error {
	server := m.running()
	if server == nil || !leads(server) {
		return ErrDeposed
	}
	for _, member := range server.Cluster().Members() {
		if member.Name == to {
			return server.MoveLeader(ctx, uint64(server.MemberID()), uint64(member.ID))
		}
	}
	return fmt.Errorf("%s is no member of the quorum", to)
}
