package storeclient

import (
	"time"

	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/storeclient/placement"
)

// askRoom asks a store how much room it has, unless the answer to an earlier request is still awaited. The caller holds
// the Writer's lock. A failure is not reported, since the machine stops counting on a store whose last answer is old.
func (w *Writer) askRoom(index int) {
	if w.asking[index] {
		return
	}
	w.asking[index] = true
	name := w.stores[index].Name()
	w.running.Go(func() {
		var reply storewire.Reply
		err := w.client.exchange(w.ctx, name, func(store *conn) (err error) {
			if err = store.SendRequest(storewire.Request{Op: storewire.Room}); err == nil {
				reply, err = store.Reply()
			}
			return err
		})
		w.report(func(now time.Duration) {
			if delete(w.asking, index); err == nil {
				w.machine.Surveyed(now, index, placement.Room{Fill: float64(reply.Fill), Bytes: reply.Room}, reply.Bytes)
			}
		})
	})
}
