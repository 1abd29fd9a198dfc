package release

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Sealed is a release whose files are still in the places where its author keeps them.
type Sealed struct {
	Contents
	sources map[string]string // each file's place on this machine, by its path in the release
	added   map[string][]byte // the files that Kestrel has made
}

// Seal lists and hashes the files in a folder, together with the shared libraries that its programs need.
//
// A symbolic link counts as a copy of what it points to. A link that leaves the folder is refused, since the author
// probably did not mean the release to depend on a file that is kept elsewhere.
func Seal(ctx context.Context, folder string) (*Sealed, error) {
	root, err := filepath.Abs(folder)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil {
		return nil, err
	}
	s := &Sealed{sources: map[string]string{}}
	if err := s.addFolder([]string{root}, ""); err != nil {
		return nil, err
	}
	return s.seal(ctx, root)
}

// SealProgram is Seal for a folder that would hold only one executable file, under the given name.
func SealProgram(ctx context.Context, place, name string) (*Sealed, error) {
	return (&Sealed{sources: map[string]string{name: place}}).seal(ctx, "")
}

// seal completes the list of files. root is the author's folder, if there is one.
func (s *Sealed) seal(ctx context.Context, root string) (*Sealed, error) {
	libraries, err := gatherLibraries(ctx, root, s.sources)
	if err != nil {
		return nil, err
	}
	maps.Copy(s.sources, libraries.found)
	for _, name := range slices.Sorted(maps.Keys(s.sources)) {
		info, err := os.Stat(s.sources[name])
		if err != nil {
			return nil, err
		}
		s.Contents = append(s.Contents, File{Path: name, Bytes: info.Size(), Executable: info.Mode()&0o100 != 0})
	}
	if err := s.check(); err != nil { // before any hashing, so that a folder that is too large is refused at once
		return nil, err
	}
	err = s.eachFile(ctx, func(f *File) error {
		source, err := s.Open(*f)
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }() // only read
		f.Hash, f.Bytes, err = hashOf(source)
		return err
	})
	if err == nil && root != "" && len(libraries.found) > 0 {
		err = s.addSearchPath(root, libraries.folders)
	}
	return s, err
}

// Open reads one of the release's files from the author's folder.
func (s *Sealed) Open(f File) (io.ReadCloser, error) {
	if data, added := s.added[f.Path]; added {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	return os.Open(s.sources[f.Path])
}

// Complete adds the manifest and the sample, which gives the release its final hash.
func (s *Sealed) Complete(manifest, sample []byte) error {
	return s.add(map[string][]byte{ManifestPath: manifest, SamplePath: sample})
}

func (s *Sealed) add(files map[string][]byte) error {
	for name, data := range files {
		hash, size, _ := hashOf(bytes.NewReader(data)) // reading memory cannot fail
		s.Contents = append(s.Contents, File{Path: name, Bytes: size, Hash: hash})
	}
	maps.Copy(files, s.added)
	s.added = files
	slices.SortFunc(s.Contents, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return s.check()
}

// addFolder adds the files of the last folder in trail, under the given path. The trail is the real folders through
// which the walk has come, beginning with the release's own.
func (s *Sealed) addFolder(trail []string, under string) error {
	folder := trail[len(trail)-1]
	entries, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := path.Join(under, entry.Name())
		source, info, err := resolve(filepath.Join(folder, entry.Name()))
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", name, err)
		case name == libraryFolder || name == ManifestPath || name == SamplePath:
			return fmt.Errorf("%s is a name that Kestrel uses for what it adds to a release: give yours another name", name)
		case slices.Contains(trail, source):
			return fmt.Errorf("%s is a link to a folder that contains it", name)
		case !strings.HasPrefix(source, trail[0]+"/"):
			return fmt.Errorf("%s is a link to %s, outside the release: copy that into the folder instead", name, source)
		case len(s.sources) >= MaxFiles:
			return fmt.Errorf("the release has over %d files", MaxFiles)
		case info.IsDir():
			if err := s.addFolder(append(trail, source), name); err != nil {
				return err
			}
		case !info.Mode().IsRegular():
			return fmt.Errorf("%s is not an ordinary file or folder", name)
		default:
			s.sources[name] = source
		}
	}
	return nil
}

func resolve(place string) (target string, info fs.FileInfo, err error) {
	if target, err = filepath.EvalSymlinks(place); err == nil {
		info, err = os.Stat(target)
	}
	return target, info, err
}

func hashOf(r io.Reader) (hash Hash, size int64, err error) {
	sum := sha256.New()
	size, err = io.Copy(sum, r)
	return Hash(hex.EncodeToString(sum.Sum(nil))), size, err
}

// eachFile calls do for every file, on all cores, until one call fails.
func (c Contents) eachFile(ctx context.Context, do func(*File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range c {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := do(&c[i]); err != nil {
				return fmt.Errorf("%s: %w", c[i].Path, err)
			}
			return nil
		})
	}
	return group.Wait()
}
