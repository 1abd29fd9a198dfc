package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/durable"
)

// revokedFile has the list of revoked users, so that a node which starts while control is down still refuses them.
// Version 2 is JSON, and version 1 has a name on each line.
const revokedFile = "revoked"

type revokedRecord struct {
	Version int `json:"version"`
	api.Revocations
}

// loadRevoked applies and returns the stored list. A node that has none serves no user until control has sent one.
func (e Env) loadRevoked() (*api.Revocations, error) {
	if !api.ServesUsers(e.Node) {
		return nil, nil
	}
	var record revokedRecord
	text, err := os.ReadFile(filepath.Join(e.Dir, revokedFile))
	if !bytes.HasPrefix(text, []byte("{")) {
		record.Revoked = strings.Fields(string(text))
	} else if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		if e.Credentials.AwaitRevoked(); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return nil, err
	}
	e.Credentials.Revoke(record.Revoked)
	return &record.Revocations, nil
}

// followRevoked merges control's list into the node's, which may be nil, and returns the result. So a ledger that is
// old or empty takes no name off it.
func (e Env) followRevoked(own *api.Revocations, told api.Revocations) *api.Revocations {
	if !api.KeepsRevocations(e.Node) || own != nil && !own.Behind(told) {
		return own
	}
	if own != nil {
		told = own.Merge(told)
	}
	if api.ServesUsers(e.Node) {
		e.Credentials.Revoke(told.Revoked)
		text, err := json.Marshal(revokedRecord{2, told})
		if err == nil {
			err = durable.WriteFile(filepath.Join(e.Dir, revokedFile), text, 0o640)
		}
		if err != nil {
			e.Log.Warn("cannot keep the list of revoked users; after a restart it comes from control", "error", err)
		}
	}
	return &told
}
