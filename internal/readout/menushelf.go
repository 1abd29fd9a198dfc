package readout

// Orders carry the texts of only their newest menus. A readout keeps each text for as long as its orders name that
// menu, in a file named by the version, so that a backlog can be built while control is down. The file is a line
// like the state file's, and then the text.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/durable"
)

const (
	menuFolder = "menus"
	menuHead   = "kestrel-menu 1 %016x"
)

func menuPath(dir, version string) string {
	return filepath.Join(dir, menuFolder, filepath.Base(version))
}

// shelveMenus writes the texts that some orders bring, and removes those of the menus that they no longer name.
func shelveMenus(dir string, orders *model.Orders) error {
	files, err := os.ReadDir(filepath.Join(dir, menuFolder))
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.MakeDir(filepath.Join(dir, menuFolder), 0o755)
	}
	shelved := map[string]bool{}
	for _, file := range files {
		shelved[file.Name()] = true
	}
	for _, version := range orders.NamedMenus() {
		if text := orders.Menus[version].Text; !shelved[version] && len(text) > 0 {
			err = errors.Join(err, durable.WriteFile(menuPath(dir, version), withHead(menuHead, text), 0o644))
		}
		delete(shelved, version)
	}
	for unnamed := range shelved {
		err = errors.Join(err, os.Remove(menuPath(dir, unnamed)))
	}
	return err
}

// serveMenu answers a farm node that lacks the text of a menu.
func (r *readout) serveMenu(_ context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
	version, err := wire.ReadJSON[string](in, wire.KindMenu)
	if err != nil {
		return err
	}
	return wire.Send(conn, wire.JSON(wire.KindMenu, shelvedMenu(r.Dir, version)), callTimeout)
}

// shelvedMenu returns a menu's text, or nil if it is missing or damaged.
func shelvedMenu(dir, version string) []byte {
	file, _ := os.ReadFile(menuPath(dir, version))
	return afterHead(menuHead, file)
}
