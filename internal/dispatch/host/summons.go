package host

// A new dispatcher summons the builders. If it called a large farm all at once, its calls to the readouts would queue
// behind thousands of handshakes. It would then seem slow and be replaced, and its successor would do the same
// (journal/two-thousand-nodes.md). So only a few summonses are under way at a time.

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/internal/site"
)

const (
	summonsesAtOnce = 16
	// longestSummons is how long a farm node that does not answer can keep the next one from being summoned.
	longestSummons = 20 * time.Millisecond
)

// summonAll summons the builders of some farm nodes, and returns when all their connections have ended. It takes the nodes
// in a random order, so that a rack that is down delays no other.
func (s *Server) summonAll(ctx context.Context, farm []site.Node) {
	var connections sync.WaitGroup
	defer connections.Wait()
	turns := make(chan struct{}, summonsesAtOnce)
	for _, i := range rand.Perm(len(farm)) {
		turns <- struct{}{}
		var wanted bool
		pass := sync.OnceFunc(func() { <-turns })
		if s.act(func(n *Node, _ time.Time) { wanted = n.lacksBuilder(farm[i].Name()) }); !wanted {
			pass()
			continue
		}
		time.AfterFunc(longestSummons, pass)
		connections.Go(func() {
			defer pass()
			s.summon(ctx, farm[i], pass)
		})
	}
}

// lacksBuilder reports whether this node dispatches, and the named builder has not come to it.
func (n *Node) lacksBuilder(name string) bool {
	return n.lead != nil && n.lead.session.joined[name] == 0
}
