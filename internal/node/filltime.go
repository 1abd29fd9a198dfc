package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/durable"
)

// fillTimeFile has a model.SavedStart as JSON, so that a node keeps a fill's time for as long as its machine stays up.
const fillTimeFile = "fill-time"

// saveTimeWithin is how long a node that stops waits for that file to be written.
const saveTimeWithin = time.Second

// timekeeper is a model.Timekeeper that outlasts its process. Heartbeats never wait for its disk.
type timekeeper struct {
	model.Timekeeper
	env  Env
	boot model.Boot

	written chan struct{} // closed once the last write has ended; nil before the first
}

// newTimekeeper begins with nothing if the node's folder has no sound file.
func (e Env) newTimekeeper() *timekeeper {
	k := &timekeeper{env: e, boot: ThisBoot()}
	var saved model.SavedStart
	if text, err := os.ReadFile(k.path()); err == nil && json.Unmarshal(text, &saved) == nil {
		k.Recall(saved, k.boot)
	}
	return k
}

func (k *timekeeper) path() string { return filepath.Join(k.env.Dir, fillTimeFile) }

// note is called with each version of the orders.
func (k *timekeeper) note(orders *model.Orders) {
	if !k.Note(orders, time.Now()) {
		return
	}
	saved, earlier, written := k.Save(k.boot), k.written, make(chan struct{})
	k.written = written
	go func() {
		defer close(written)
		if earlier != nil {
			<-earlier
		}
		text, err := json.Marshal(saved)
		if err == nil {
			err = durable.WriteFile(k.path(), text, 0o640)
		}
		if err != nil {
			k.env.Log.Warn("cannot save the fill's time; after a restart other nodes must tell it", "error", err)
		}
	}()
}

// close waits a little for a write that is under way.
func (k *timekeeper) close() {
	if k.written != nil {
		select {
		case <-k.written:
		case <-time.After(saveTimeWithin):
		}
	}
}
