// Package program identifies the executable that is running.
package program

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
)

// Version is the release's name. The command line sets it as it starts.
var Version = "devel"

// ID is the version and a hash of the executable, such as v1.2.0/5f3a9c01d27e. Users build
// their algorithms into programs of their own, which the version alone cannot tell apart.
var ID = sync.OnceValue(func() string {
	hash, err := hashFile("/proc/self/exe")
	if err != nil {
		panic(fmt.Sprintf("a program must be able to read its own executable: %v", err))
	}
	return fmt.Sprintf("%s/%012x", Version, hash>>16)
})

// hashFile hashes a file in chunks, and seeds each with the hash so far. The streaming hasher would copy every byte,
// which under the race detector takes longer than all the rest of a node's start.
func hashFile(path string) (hash uint64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	chunk := make([]byte, 128<<10)
	for err == nil {
		var n int
		n, err = io.ReadFull(file, chunk)
		hash = xxh3.HashSeed(chunk[:n], hash)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return hash, errors.Join(err, file.Close())
}
