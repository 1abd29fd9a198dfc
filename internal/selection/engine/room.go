package engine

// Every worker gets the same room, so that an event fails in all of them or in none. Hard resource limits, such as a batch
// slot's, can forbid that. Workers then run in the room that there is, but no failure in them counts against an event.

import (
	"fmt"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
)

const (
	// stackBytes is the stack of a release's main thread.
	stackBytes = 64 << 20
	// leastAddresses is the address space in which a worker can map a whole exchange beside its code and its events.
	leastAddresses = uint64(boundary.ExchangeBytes) + 1<<30
	// exchangesPerLimit is the inverse of the share of a limited address space that Kestrel spends on one worker's tables.
	exchangesPerLimit = 128
)

func limitOn(resource int) (limit unix.Rlimit) {
	_ = unix.Getrlimit(resource, &limit) // it fails only for an unknown resource
	return limit
}

// giveStack follows the start of a program, so that the stacks of its further threads stay small.
func giveStack(pid int) error {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_STACK, nil, &limit); err != nil {
		return err
	}
	limit.Cur = max(limit.Cur, min(stackBytes, limit.Max)) // the program may have asked for more
	return unix.Prlimit(pid, unix.RLIMIT_STACK, &limit, nil)
}

// exchangeSizes returns the size of a worker's exchange, and how much of that this process maps.
func exchangeSizes() (size, mapped int) {
	whole, addresses := uint64(boundary.ExchangeBytes), limitOn(unix.RLIMIT_AS)
	head := uint64(unsafe.Offsetof(boundary.Exchange{}.Values))
	file := min(whole, max(limitOn(unix.RLIMIT_FSIZE).Cur, head+8*keptValues))
	part := min(file, head+max(addresses.Cur/exchangesPerLimit, 8*keptValues))
	if addresses.Cur < leastAddresses {
		file = part
	}
	return int(file), int(part)
}

// LargestArena is the size that the limit on files allows an arena.
func LargestArena() int { return int(min(limitOn(unix.RLIMIT_FSIZE).Cur, math.MaxUint32)) }

// Cramped returns an error that names the resource limit which gives workers less room here than elsewhere, if there is one.
func Cramped(inRelease bool) error {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it cannot fail
	memory := machine.Totalram * uint64(machine.Unit)
	for _, need := range []struct {
		resource int
		flag     string
		bytes    uint64
		applies  bool
	}{
		{unix.RLIMIT_STACK, "-s", stackBytes, inRelease},
		{unix.RLIMIT_DATA, "-d", memory, true},
		{unix.RLIMIT_AS, "-v", memory + leastAddresses, true},
		{unix.RLIMIT_FSIZE, "-f", uint64(boundary.ExchangeBytes), true},
	} {
		limit := limitOn(need.resource)
		if need.resource == unix.RLIMIT_STACK || need.resource == unix.RLIMIT_DATA && inRelease { // the soft limit is not inherited
			limit.Cur = limit.Max
		}
		if need.applies && limit.Cur < need.bytes {
			return fmt.Errorf("`ulimit %s` allows only %d MiB here: lift that limit", need.flag, limit.Cur>>20)
		}
	}
	return nil
}
