package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/durable"
)

// revokedFile has a user's name on each line, so that a node which starts while
// control is down still refuses them.
const revokedFile = "revoked"

func (e Env) loadRevoked() error {
	text, err := os.ReadFile(filepath.Join(e.Dir, revokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	e.Credentials.Revoke(strings.Fields(string(text)))
	return err
}

// followRevoked applies and stores control's list of revoked users, on the roles that serve users.
func (e Env) followRevoked(users []string) {
	if e.Node.Role != site.Store && e.Node.Role != site.Control {
		return
	}
	e.Credentials.Revoke(users)
	path, text := filepath.Join(e.Dir, revokedFile), strings.Join(users, "\n")
	if kept, _ := os.ReadFile(path); string(kept) != text {
		if err := durable.WriteFile(path, []byte(text), 0o640); err != nil {
			e.Log.Warn("cannot keep the list of revoked users; after a restart it comes from control", "error", err)
		}
	}
}
