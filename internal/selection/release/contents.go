// Package release gives a folder of physics code an identity.
//
// A release is a folder of programs, libraries and data files, such as trained models. Its identity is a hash over
// every byte of them, and of the system libraries that they load. Two machines that have a release with the same hash
// therefore run the same code on the same data.
//
// [Seal] lists a folder's contents, [Contents.Unpack] makes a verified copy on another machine, and [Contents.Command]
// runs one of its programs so that it can read nothing else.
package release

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// These are the limits of a release.
const (
	MaxFiles = 100_000
	MaxBytes = 16 << 30
)

const (
	magic         = "kestrel release "
	formatVersion = "1"
)

// Hash is a SHA-256 sum, in lower-case hexadecimal. That of a payload has a prefix (payload.go).
type Hash string

// File is one file of a release.
type File struct {
	Path       string // relative to the release's folder
	Bytes      int64
	Hash       Hash
	Executable bool
}

// Contents lists a release's files, in order of their paths. It has no times or owners, so copying a folder does not
// change its contents.
type Contents []File

// Hash is the release's identity.
func (c Contents) Hash() Hash {
	if c.IsPayload() {
		return OfPayload(string(c[0].Hash))
	}
	sum := sha256.Sum256(c.Encode())
	return Hash(hex.EncodeToString(sum[:]))
}

// Encode returns the stored form: a line with the format's version, and then a line for each file, with its hash, its
// size, x or - for whether it is executable, and its path.
//
//	kestrel release 1
//	2c26b46b68ffc68ff99b453c1d30413413422d706483bfa0f98a5e886266e7ae 3 - models/tagger.onnx
func (c Contents) Encode() []byte {
	text := []byte(magic + formatVersion + "\n")
	for _, f := range c {
		mode := "-"
		if f.Executable {
			mode = "x"
		}
		text = fmt.Appendf(text, "%s %d %s %s\n", f.Hash, f.Bytes, mode, f.Path)
	}
	return text
}

// Decode reads the stored form of the release that has the given hash.
func Decode(text []byte, want Hash) (Contents, error) {
	_, isPayload := want.Payload() // its hash is not that of its list, and is checked below
	if sum := sha256.Sum256(text); !isPayload && Hash(hex.EncodeToString(sum[:])) != want {
		return nil, fmt.Errorf("the list of the files of release %s: %w", want, ErrDamaged)
	}
	head, body, _ := strings.Cut(string(text), "\n")
	if head != magic+formatVersion && !isPayload {
		return nil, fmt.Errorf("release %s begins with %.40q, and this version of Kestrel reads only %q", want, head, magic+formatVersion)
	}
	var c Contents
	for line := range strings.Lines(body) {
		if fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 4); len(fields) == 4 {
			bytes, _ := strconv.ParseInt(fields[1], 10, 64) // a malformed line changes the hash that is checked below
			c = append(c, File{Path: fields[3], Bytes: bytes, Hash: Hash(fields[0]), Executable: fields[2] == "x"})
		}
	}
	if isPayload && (c.Hash() != want || !bytes.Equal(c.Encode(), text) || c.check() != nil) {
		return nil, fmt.Errorf("the description of %s: %w", want.Label(), ErrDamaged)
	} else if c.Hash() != want {
		return nil, fmt.Errorf("the list of the files of release %s is malformed", want)
	}
	return c, c.check()
}

func (c Contents) check() error {
	if len(c) == 0 {
		return errors.New("the release has no files")
	}
	if len(c) > MaxFiles {
		return fmt.Errorf("the release has over %d files", MaxFiles)
	}
	room := int64(MaxBytes)
	for i, f := range c {
		switch {
		case !fs.ValidPath(f.Path) || f.Path == "." || strings.ContainsFunc(f.Path, unicode.IsControl):
			return fmt.Errorf("the path %q must lie inside the release, and be UTF-8 with no control characters", f.Path)
		case i > 0 && f.Path <= c[i-1].Path:
			return fmt.Errorf("the path %q is repeated or out of order", f.Path)
		case f.Bytes < 0 || f.Bytes > room:
			return fmt.Errorf("with %s the release has over %d GiB", f.Path, MaxBytes>>30)
		}
		room -= f.Bytes
	}
	return nil
}

// Find returns the file that has a path.
func (c Contents) Find(path string) (File, bool) {
	at, found := slices.BinarySearchFunc(c, path, func(f File, path string) int { return strings.Compare(f.Path, path) })
	if !found {
		return File{}, false
	}
	return c[at], true
}
