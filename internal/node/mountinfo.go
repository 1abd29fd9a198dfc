package node

import (
	"os"
	"path/filepath"
	"strings"
)

// mountPoints is the paths at which file systems are mounted.
type mountPoints []string

// mount is a line of /proc/self/mountinfo. It shows the folder root of a device at the path point.
type mount struct {
	id, parent, device, root, point string
}

func readMounts() ([]mount, error) {
	table, err := os.ReadFile("/proc/self/mountinfo")
	return parseMounts(string(table)), err
}

func parseMounts(table string) (mounts []mount) {
	for line := range strings.Lines(table) {
		if f := strings.Split(line, " "); len(f) > 4 {
			mounts = append(mounts, mount{id: f[0], parent: f[1], device: f[2], root: unescapeMountPoint(f[3]), point: unescapeMountPoint(f[4])})
		}
	}
	return mounts
}

func readMountPoints() (mountPoints, error) {
	mounts, err := readMounts()
	return pointsOf(mounts), err
}

// pointsOf leaves out the folders that are only bound onto themselves. systemd does that to a service's StateDirectory,
// whether or not a disk is mounted there.
func pointsOf(mounts []mount) (points mountPoints) {
	byID := map[string]mount{}
	for _, m := range mounts {
		byID[m.id] = m
	}
	for _, m := range mounts {
		if m.point == "/" || !m.repeats(byID[m.parent]) {
			points = append(points, m.point)
		}
	}
	return points
}

// repeats reports whether a mount shows the very folder that it covers.
func (m mount) repeats(parent mount) bool {
	return m.device == parent.device && m.root == parent.pathOnDevice(m.point)
}

// pathOnDevice converts a path at or below the mount point to a path from the root of the device.
func (m mount) pathOnDevice(path string) string {
	return filepath.Join(m.root, strings.TrimPrefix(path, m.point))
}

// pathOnItsDevice says where a folder lies within its own file system.
func pathOnItsDevice(mounts []mount, folder string) string {
	nearest := mount{root: "/", point: "/"}
	for _, m := range mounts {
		if len(m.point) >= len(nearest.point) && within(folder, m.point) {
			nearest = m
		}
	}
	return nearest.pathOnDevice(resolve(folder))
}
