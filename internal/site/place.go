package site

import (
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// PlaceOf names the folder at a path relative to a destination's URL. Every spelling of the URL gives the same name.
// It looks at no file system, and so follows no link.
func PlaceOf(location, relative string) string {
	u, err := url.Parse(location)
	if err != nil {
		return location
	}
	folder := path.Join("/", u.Path, relative)
	if u.Scheme == "file" {
		return folder
	}
	server := strings.TrimSuffix(strings.ToLower(u.Query().Get("endpoint")), "/")
	return strings.TrimSuffix(strings.TrimSuffix(server, ":443"), ":80") + "/" + u.Host + folder
}

// SamePlace reports whether the URLs of two destinations name one folder, which need not exist any more.
func SamePlace(a, b string) bool {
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
	return PlaceOf(a, ".") == PlaceOf(b, ".")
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
