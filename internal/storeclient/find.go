package storeclient

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
)

// Find looks for a segment without control's help. It asks all the stores that the client knows, one after another and
// in random order, until one has the segment. It returns that store, followed by those that it has not asked, since
// they may have other copies. The result is empty if no store that answers has the segment.
func (c *Client) Find(ctx context.Context, id segment.ID) []string {
	c.mu.Lock()
	names := slices.Sorted(maps.Keys(c.peers))
	c.mu.Unlock()
	rand.New(c.config.Clock).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = c.doubtedLast(names)
	for i, name := range names {
		err := c.exchange(ctx, name, func(store *conn) error {
			if err := store.SendRequest(storewire.Request{Op: storewire.Read, Segment: id, Length: 1}); err != nil {
				return err
			}
			if _, err := store.Reply(); err != nil {
				return err
			}
			_, err := store.socket.Read(make([]byte, 1))
			return err
		})
		if err == nil {
			return names[i:]
		}
	}
	return nil
}
