package host

// Builders keep a connection open to each watcher. One that takes office summons them all on those at once, and
// dials only the farm nodes that have none.

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// ServeStandby holds a builder's connection until the builder answers a summons on it, and then serves the builder.
func (s *Server) ServeStandby(ctx context.Context, conn *link.Socket, in *wire.Reader, hello wire.Hello) error {
	s.mu.Lock()
	if earlier := s.standing[hello.From]; earlier != nil { // its machine has restarted without a word
		_ = earlier.Close()
	}
	s.standing[hello.From] = conn
	s.mu.Unlock()
	answer, err := wire.ReadJSON[wire.Hello](in, wire.KindHello)
	s.mu.Lock()
	if s.standing[hello.From] == conn {
		delete(s.standing, hello.From)
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.ServeBuilder(ctx, conn, in, answer)
}

// summonStanding summons the builders that stand by, and returns those of the given farm nodes that do not.
// Each connection carries one summons. So the write never waits, and the next summons dials a builder that has not answered.
func (s *Server) summonStanding(farm []site.Node) (others []site.Node) {
	summoned := map[string]*link.Socket{}
	s.act(func(n *Node, _ time.Time) {
		for name, conn := range s.standing {
			if n.lacksBuilder(name) {
				summoned[name] = conn
				delete(s.standing, name)
			}
		}
	})
	summons := wire.JSON(wire.KindSummons, s.Node)
	for name, conn := range summoned {
		if wire.Send(conn, summons, AnswerWithin) != nil {
			delete(summoned, name)
		}
	}
	for _, node := range farm {
		if summoned[node.Name()] == nil {
			others = append(others, node)
		}
	}
	return others
}

// dismissStanding hangs up on the builders that stand by, once this node is no longer a watcher. The caller holds the lock.
func (s *Server) dismissStanding() {
	for name, conn := range s.standing {
		_ = conn.Close()
		delete(s.standing, name)
	}
}
