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
	hash := xxh3.New()
	file, err := os.Open("/proc/self/exe")
	if err == nil {
		_, err = io.Copy(hash, file)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		panic(fmt.Sprintf("a program must be able to read its own executable: %v", err))
	}
	return fmt.Sprintf("%s/%012x", Version, hash.Sum64()>>16)
})
