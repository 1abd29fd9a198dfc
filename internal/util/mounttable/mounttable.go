// Package mounttable reads the kernel's table of mounts.
package mounttable

import (
	"os"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// Read returns this process's mounts, with their paths unescaped. An error says nothing about what is mounted.
func Read() ([]*mountinfo.Info, error) {
	text, err := os.ReadFile("/proc/self/mountinfo")
	return parse(string(text)), err
}

// parse takes one line at a time. Each file system writes its own options, and some write them badly, so a line that
// cannot be parsed must cost only itself.
func parse(text string) (table []*mountinfo.Info) {
	for line := range strings.Lines(text) {
		if mounts, err := mountinfo.GetMountsFromReader(strings.NewReader(line), nil); err == nil {
			table = append(table, mounts...)
		}
	}
	return table
}
