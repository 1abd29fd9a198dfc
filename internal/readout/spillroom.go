package readout

import (
	"math"
	"sync"
	"syscall"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/disk"
)

// sharedReserveBytes is what spills leave free on a disk that has a control node's or a store's folder. A spill is
// emptied only through the stores, so it stops well before they do, at 256 MiB.
const sharedReserveBytes = 512 << 20

// spillRoom returns a function that measures this readout's share of the room on its disk.
func spillRoom(env node.Env, measure func() (disk.Space, error)) func() int64 {
	look := sync.OnceValues(func() (reserve, spills int64) { return diskSharers(env) }) // in the spiller, since a disk may hang
	return func() int64 {
		reserve, spills := look()
		space, err := measure()
		if err != nil || space.Bytes == 0 {
			return math.MaxInt64 // a full disk then shows as a failed write
		}
		return max(0, space.FreeBytes-reserve) / spills
	}
}

// diskSharers returns what must be left free on a readout's disk, and how many readouts spill to it.
func diskSharers(env node.Env) (reserve, spills int64) {
	var own, other syscall.Stat_t
	_ = syscall.Stat(env.Dir, &own)
	spills = 1
	for _, n := range env.Site.Nodes {
		if n.Role == site.Farm || n.Name() == env.Node.Name() {
			continue
		}
		shares := n.Host == env.Node.Host // it may have yet to start, or have been given another folder
		if syscall.Stat(env.Site.DiskDir(n), &other) == nil {
			shares = other.Dev == own.Dev
		}
		if shares && n.Role == site.Readout {
			spills++
		} else if shares {
			reserve = sharedReserveBytes
		}
	}
	return reserve, spills
}
