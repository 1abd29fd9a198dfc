package destination

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// Same reports whether the URLs of two destinations name one folder, which need not exist any more.
func Same(a, b string) bool {
	if a == b {
		return true
	}
	x, errX := url.Parse(a)
	y, errY := url.Parse(b)
	switch {
	case errX != nil || errY != nil || x.Scheme != y.Scheme:
		return false
	case x.Scheme == "file":
		return sameFolder(x.Path, y.Path)
	}
	return x.Host == y.Host && x.Path == y.Path && serverOf(x) == serverOf(y)
}

func serverOf(bucket *url.URL) string {
	endpoint := strings.ToLower(bucket.Query().Get("endpoint"))
	return strings.TrimSuffix(strings.TrimSuffix(endpoint, ":443"), ":80")
}

// sameFolder compares the folders themselves, so that links and second mounts hide nothing. If both are gone, it
// compares the folders that they were in.
func sameFolder(a, b string) bool {
	x, errX := os.Stat(a)
	y, errY := os.Stat(b)
	if errX != nil && errY != nil {
		return a != filepath.Dir(a) && filepath.Base(a) == filepath.Base(b) && sameFolder(filepath.Dir(a), filepath.Dir(b))
	}
	return os.SameFile(x, y)
}
