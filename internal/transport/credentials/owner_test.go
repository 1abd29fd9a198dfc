package credentials

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestARenewalKeepsTheFilesOwnersAndModes(t *testing.T) {
	dir, user := filepath.Join(t.TempDir(), "credentials"), os.Getuid()
	if user == 0 {
		user = 65534
	}
	err := Create(dir)
	for _, name := range []string{authorityFile, webFile, Node.file()} {
		err = errors.Join(err, os.Chown(filepath.Join(dir, name), user, -1), os.Chmod(filepath.Join(dir, name), 0o640))
	}
	for range 2 { // the second time there is no web.pem, as after an upgrade
		err = errors.Join(err, Renew(dir, "control.example"))
		for _, name := range []string{authorityFile, webFile} {
			var file syscall.Stat_t
			if err := errors.Join(err, syscall.Stat(filepath.Join(dir, name), &file)); err != nil || int(file.Uid) != user || file.Mode&0o777 != 0o640 {
				t.Errorf("%s belongs to %d, with mode %o: %v", name, file.Uid, file.Mode&0o777, err)
			}
		}
		err = os.Remove(filepath.Join(dir, webFile))
	}
}
