package disks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// fileSystemTable lists what the machine is meant to mount.
var fileSystemTable = "/etc/fstab"

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// checkMounted refuses a place under which the machine is meant to mount a disk, and has not. Nothing else can protect
// a new place, of which neither the machine nor control has any record. An entry does not count if another
// file system is mounted further in, since the place is then on that one.
func checkMounted(place string) error {
	table, _ := os.ReadFile(fileSystemTable) // a machine need not have one
	given, _ := filepath.Abs(place)          // empty if the working folder is gone
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || len(fields) > 3 && strings.Contains(fields[3], "bind") {
			continue
		}
		point := filepath.Clean(unescape(fields[1]))
		if point == "/" || !within(given, point) && !within(withoutLinks(given), point) {
			continue // without a look at it, since another disk may hang
		}
		if bare := mountOf(point).device; bare == mountOf(filepath.Dir(withoutLinks(point))).device && bare == mountOf(place).device {
			return fmt.Errorf("%s lies under %s, where %s has a disk that is not mounted", place, point, fileSystemTable)
		}
	}
	return nil
}

func within(path, folder string) bool {
	relative, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(relative)
}

// withoutLinks follows the symbolic links in an absolute path, as far as the path exists.
func withoutLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if path == filepath.Dir(path) {
		return path
	}
	return filepath.Join(withoutLinks(filepath.Dir(path)), filepath.Base(path))
}
