package storeclient

import (
	"errors"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/storeclient/placement"
	"valmont.example/kestrel/internal/util/telemetry"
)

// askRoom asks a store how much room it has, unless the answer to an earlier request is still awaited. The caller holds
// the Writer's lock. The machine is not told of a failure, since it stops counting on a store whose last answer is old.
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
			w.noteAnswer(index, name, !errors.Is(err, ErrUnanswered))
			if delete(w.asking, index); err == nil {
				w.machine.Surveyed(now, index, placement.Room{Fill: float64(reply.Fill), Bytes: reply.Room}, reply.Bytes)
			}
		})
	})
}

func (w *Writer) noteAnswer(index int, name string, answered bool) {
	if _, was := w.unanswered[index]; answered && !was {
		return
	}
	w.client.config.Metrics.Gauge(telemetry.Labelled(model.StoreUnreached, name)).SetFlag(!answered)
	if w.unanswered[index] = name; answered {
		delete(w.unanswered, index)
	}
}

// AskUnanswered asks the stores that did not answer once more, so that control's news of them stays fresh with no beam.
func (w *Writer) AskUnanswered() {
	w.report(func(time.Duration) {
		for index, name := range w.unanswered {
			if _, listed := w.stores[index]; listed {
				w.askRoom(index)
			} else {
				w.noteAnswer(index, name, true)
			}
		}
	})
}

// AskGroup asks the stores that the next parcels would go to, so that control hears of a cut before there is beam.
//
// Control takes a store that is not flagged for one that answers, so a group that looks cut off is not sample enough. If none
// of its stores in a rack answers, the rest of that rack is asked too. If it is left without two racks, every store is.
func (w *Writer) AskGroup() {
	w.report(func(time.Duration) {
		answers, racks := map[int]bool{}, 0 // by rack
		for _, index := range w.machine.Group() {
			_, silent := w.unanswered[index]
			if rack := w.stores[index].Rack; !answers[rack] {
				if answers[rack] = !silent; !silent {
					racks++
				}
			}
			w.askRoom(index)
		}
		for index, store := range w.stores {
			if answered, asked := answers[store.Rack]; racks < 2 || asked && !answered {
				w.askRoom(index)
			}
		}
	})
}
