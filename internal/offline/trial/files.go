package trial

// An event is in the raw file of every stream that has saved it. So the files of one block are read together: each event
// counts once, and is weighed by its chance of being in any of them.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// rawFile is what the front of a file and its folder say.
type rawFile struct {
	path   string
	header raw.Header
	held   ids.Set // those of its events that the sample may take
	start  string  // of its run; empty if the file was copied without the export's note of that
}

// sameSite reports whether two files with the same numbers of fill and block are of one site. A file does not name its site.
func (f *rawFile) sameSite(other *rawFile) bool {
	switch {
	case filepath.Dir(f.path) == filepath.Dir(other.path):
		return true
	case f.start != "" && other.start != "":
		return f.start == other.start
	}
	return f.header.Stream != other.header.Stream && reflect.DeepEqual(f.header.Summary, other.header.Summary)
}

func openRaw(path string) (*os.File, *raw.Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	reader, err := raw.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, errors.Join(err, file.Close()))
	}
	return file, reader, nil
}

// byBlock groups files by their block, in the order in which the blocks first appear.
func (s *sample) byBlock(ctx context.Context, paths []string) (blocks [][]*rawFile, _ error) {
	numbered := map[[2]uint64][]int{} // places in blocks, one for each site
	for _, path := range paths {
		file, reader, err := openRaw(path)
		if err != nil {
			return nil, err
		} else if err := cmp.Or(file.Close(), ctx.Err()); err != nil {
			return nil, err
		}
		f := &rawFile{path: path, header: reader.Header, held: reader.Sheet.Held().Intersect(reader.Sheet.Select(s.takes)), start: reader.Header.StartNotedIn(filepath.Dir(path))}
		key := [2]uint64{uint64(reader.Sheet.Fill), f.header.Block}
		site := slices.IndexFunc(numbered[key], func(at int) bool { return slices.ContainsFunc(blocks[at], f.sameSite) })
		if site < 0 {
			site, numbered[key], blocks = len(numbered[key]), append(numbered[key], len(blocks)), append(blocks, nil)
		}
		at := numbered[key][site]
		blocks[at] = append(blocks[at], f)
	}
	return blocks, nil
}

func (s *sample) readFiles(ctx context.Context, paths []string) error {
	blocks, err := s.byBlock(ctx, paths)
	if err != nil {
		return err
	}
	var menus menu.Cache
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(archive.BlocksAtOnce())
	for _, files := range blocks {
		var from streams
		var unread ids.Set
		for _, f := range files {
			from = append(from, f.header.Stream)
			unread.AddSet(f.held)
		}
		// If the sample ends in this block, it takes the first events of all its files, and not the first file's.
		unread = firstOf(unread, s.left)
		for i := 0; i < len(files) && s.left > 0; i++ {
			own := unread.Intersect(files[i].held)
			unread = unread.Minus(own)
			if err := cmp.Or(ctx.Err(), s.readFile(ctx, reading, &menus, files[i].path, from, own)); err != nil {
				return cmp.Or(reading.Wait(), err)
			}
		}
	}
	return reading.Wait()
}

// firstOf returns the lowest IDs of a set.
func firstOf(set ids.Set, count uint64) (first ids.Set) {
	for _, r := range set {
		r.End = r.First + min(r.Len(), count)
		first.Add(r)
		count -= r.Len()
	}
	return first
}

func (s *sample) readFile(ctx context.Context, reading *errgroup.Group, menus *menu.Cache, path string, from streams, offered ids.Set) error {
	file, reader, err := openRaw(path)
	if err != nil {
		return err
	}
	was, err := menus.Outline(reader.Sheet.Menu, reader.Menu)
	if err != nil {
		return fmt.Errorf("%s: %w", path, errors.Join(err, file.Close()))
	}
	chosen := s.choose(was, from, &reader.Sheet, offered)
	reading.Go(func() error {
		if err := errors.Join(s.read(ctx, judge.Case{Menu: was, Boards: reader.Header.Boards}, from, &reader.Sheet, chosen, reader.Events), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return nil
}
