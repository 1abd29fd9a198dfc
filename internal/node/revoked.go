package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/durable"
)

// revokedFile has the list of revoked users, so that it outlasts the loss of control's disks.
// Version 2 is JSON, and version 1 has a name on each line.
const revokedFile = "revoked"

type revokedRecord struct {
	Version int `json:"version"`
	model.Revocations
}

const (
	// A store asks a leader for the list every confirmEvery, and serves users for trustFor after the heartbeat before
	// the last answer. So a leader knows when one that is cut off has stopped.
	confirmEvery, trustFor = 5 * time.Second, model.TrustListFor
	// A control room has nothing new to show without a leader, and must still say that there is none.
	trustForGood = 100 * 365 * 24 * time.Hour
)

// loadRevoked applies and returns the stored list. The disk may be old, so the node serves no user until a leader has
// confirmed it.
func (e Env) loadRevoked() (*model.Revocations, error) {
	if !model.KeepsRevocations(e.Node) {
		return nil, nil
	} else if model.ServesUsers(e.Node) {
		e.Credentials.AwaitRevoked()
	}
	var record revokedRecord
	text, err := os.ReadFile(filepath.Join(e.Dir, revokedFile))
	if !bytes.HasPrefix(text, []byte("{")) {
		record.Revoked = strings.Fields(string(text))
	} else if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return nil, err
	}
	e.Credentials.Revoke(record.Revoked)
	return &record.Revocations, nil
}

// followRevoked merges control's list into the node's, which may be nil, and returns the result. So a ledger that is
// old or empty takes no name off it.
func (e Env) followRevoked(own *model.Revocations, told model.Revocations) *model.Revocations {
	if !model.KeepsRevocations(e.Node) || own != nil && !own.Behind(told) {
		return own
	}
	if own != nil {
		told = own.Merge(told)
	}
	if model.ServesUsers(e.Node) {
		e.Credentials.Revoke(told.Revoked)
		e.storeRevoked(told)
	} else if told.RevokedAt != 0 || len(told.Revoked) > 0 {
		e.storeRevokedSoon(told)
	}
	return &told
}

func (e Env) storeRevoked(list model.Revocations) {
	text, err := json.Marshal(revokedRecord{2, list})
	if err == nil {
		err = durable.WriteFile(filepath.Join(e.Dir, revokedFile), text, 0o640)
	}
	if err != nil {
		e.Log.Warn("cannot keep the list of revoked users; after a restart it comes from control", "error", err)
	}
}

// storingRevoked makes the writes of storeRevokedSoon follow each other.
var storingRevoked sync.Mutex

// storeRevokedSoon stores a list unless a later one is stored first. It does not wait, since a readout or a farm node
// must go on calling control while its disk hangs.
func (e Env) storeRevokedSoon(list model.Revocations) {
	go func() {
		storingRevoked.Lock()
		defer storingRevoked.Unlock()
		if stored, _ := e.loadRevoked(); stored == nil || stored.Behind(list) { // one that cannot be read is replaced
			e.storeRevoked(list)
		}
	}()
}

// revokedList is a running node's list of revoked users.
type revokedList struct {
	Env
	ask func(context.Context) (*nodeapi.RevokedList, error)

	own         *model.Revocations // as on the disk, or nil
	confirmedAt time.Time
	heeds       int64 // the RevokedAt of the list that was confirmed
	turnedDown  bool  // at that time, so that own may lack some of that list
}

// trusted reports whether this is a store that serves users by its own list.
func (r *revokedList) trusted() bool {
	return r.Node.Role == site.Store && !r.turnedDown && time.Since(r.confirmedAt) < trustFor
}

// confirm asks for the list when that is due. Call it whenever a leader has answered a heartbeat, with the time at
// which that was sent.
//
// A node that control has turned down gets no orders, so it asks each time. Its disk may be another site's, so it
// refuses the users of both lists, and does not keep the leader's.
func (r *revokedList) confirm(ctx context.Context, asked time.Time, turnedDown bool) {
	changed := r.own != nil && r.own.RevokedAt != r.heeds
	if !model.ServesUsers(r.Node) || !turnedDown && !changed && asked.Sub(r.confirmedAt) < confirmEvery {
		return
	}
	told, err := r.ask(ctx)
	if err != nil || told == nil {
		return
	}
	var both model.Revocations
	if !turnedDown {
		r.own = r.followRevoked(r.own, told.Revocations)
	}
	if r.own != nil {
		both.Revoked = r.own.Revoked
	}
	if turnedDown {
		both = both.Merge(model.Revocations{Revoked: told.Revoked})
	}
	r.Credentials.Revoke(both.Revoked)
	if told.Unproved && r.Node.Role == site.Store { // control gives readers no blocks meanwhile
		return
	}
	if r.confirmedAt, r.heeds, r.turnedDown = asked, told.RevokedAt, turnedDown; r.Node.Role == site.Store {
		r.Credentials.TrustRevoked(asked.Add(trustFor))
	} else {
		r.Credentials.TrustRevoked(asked.Add(trustForGood))
	}
}
