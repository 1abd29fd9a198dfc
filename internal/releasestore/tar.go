package releasestore

// Outside a site, a release is one ordinary tar file, so that people can unpack it without Kestrel. Its first entry is
// the list of the release's files, whose SHA-256 is the release's hash. The files follow, under "files/".

import (
	"archive/tar"
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"valmont.example/kestrel/internal/selection/release"
)

const (
	// contentsName and filesName are the names of the list and the files' folder, in a tar file and in a Cache alike.
	contentsName, filesName = "contents", "files"
	// maxContentsBytes bounds the list of a release's files.
	maxContentsBytes = 64 << 20
	tarBufferBytes   = 1 << 20
)

// TarName is the name of the tar file of a release or a payload.
func TarName(hash release.Hash) string {
	if _, isPayload := hash.Payload(); isPayload {
		return string(hash) + ".tar"
	}
	return "release-" + string(hash) + ".tar"
}

// WriteTar fetches a release, and writes it to w as a tar file. The same release always gives the same bytes.
func (c *Cache) WriteTar(ctx context.Context, hash release.Hash, w io.Writer) error {
	held, err := c.hold(ctx, hash)
	if err != nil {
		return err
	}
	defer c.letGo(held)
	buffered := bufio.NewWriterSize(w, tarBufferBytes)
	out, list := tar.NewWriter(buffered), held.contents.Encode()
	if err = out.WriteHeader(&tar.Header{Name: contentsName, Size: int64(len(list)), Mode: 0o444}); err == nil {
		_, err = out.Write(list)
	}
	for _, f := range held.contents {
		if err == nil {
			err = addToTar(out, f, filepath.Join(held.files(), f.Path))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(out.Close(), buffered.Flush())
}

func addToTar(out *tar.Writer, f release.File, place string) error {
	source, err := os.Open(place)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // it was only read
	if err := out.WriteHeader(&tar.Header{Name: path.Join(filesName, f.Path), Size: f.Bytes, Mode: int64(modeOf(f))}); err != nil {
		return err
	}
	_, err = io.Copy(out, source)
	return err
}

// ReadFile copies the whole of a named file to w. It stands for a folder of tar files, wherever that is.
type ReadFile func(ctx context.Context, name string, w io.Writer) error

// InFolders reads a file from the first of some local folders that has it.
func InFolders(folders ...string) ReadFile {
	return func(_ context.Context, name string, w io.Writer) error {
		err := os.ErrNotExist
		for _, folder := range folders {
			var file *os.File
			if file, err = os.Open(filepath.Join(folder, name)); err == nil {
				_, err = io.Copy(w, file)
				return errors.Join(err, file.Close())
			}
		}
		return err
	}
}

// FromTars is the Origin that unpacks the files which WriteTar has written.
func FromTars(read ReadFile) Origin {
	return func(ctx context.Context, hash release.Hash, into *Draft) error {
		begin := func(contents release.Contents) error { return into.begin(ctx, contents) }
		return readTar(ctx, read, hash, begin, func(f release.File, data io.Reader) error { return into.copyAt(f, data, 0) })
	}
}

// CheckTar reads a release's tar file to its end, and checks every file against the release's hash. The error wraps
// release.ErrDamaged if the file could be read, and is not that release.
func CheckTar(ctx context.Context, read ReadFile, hash release.Hash) error {
	return readTar(ctx, read, hash, func(release.Contents) error { return nil }, func(_ release.File, data io.Reader) error {
		_, err := io.Copy(io.Discard, data)
		return err
	})
}

// readTar calls begin with the list of a release's files, and then take with each file, which take must read to its end.
func readTar(ctx context.Context, read ReadFile, hash release.Hash, begin func(release.Contents) error, take func(release.File, io.Reader) error) error {
	reader, writer := io.Pipe()
	readEnded := make(chan error, 1)
	go func() {
		err := read(ctx, TarName(hash), writer)
		writer.CloseWithError(err)
		readEnded <- err
	}()
	err := unpackTar(tar.NewReader(bufio.NewReaderSize(reader, tarBufferBytes)), hash, begin, take)
	if err == nil {
		_, err = io.Copy(io.Discard, reader)
	}
	_ = reader.Close() // this cannot fail
	switch unread := <-readEnded; {
	case unread != nil && !errors.Is(unread, io.ErrClosedPipe):
		return unread
	case errors.Is(err, tar.ErrHeader) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%s: %w (%v)", TarName(hash), release.ErrDamaged, err)
	case err != nil:
		return fmt.Errorf("%s: %w", TarName(hash), err)
	}
	return nil
}

func unpackTar(in *tar.Reader, hash release.Hash, begin func(release.Contents) error, take func(release.File, io.Reader) error) error {
	if _, err := in.Next(); err != nil {
		return err
	}
	list, err := io.ReadAll(io.LimitReader(in, maxContentsBytes))
	if err != nil {
		return err
	}
	contents, err := release.Decode(list, hash)
	if err != nil {
		return err
	}
	if err := begin(contents); err != nil {
		return err
	}
	for _, f := range contents { // only the list, which has been checked, says where a file goes
		header, err := in.Next()
		if err != nil {
			return err
		}
		sum := sha256.New()
		if header.Size == f.Bytes {
			if err := take(f, io.TeeReader(in, sum)); err != nil {
				return err
			}
		}
		if header.Size != f.Bytes || hex.EncodeToString(sum.Sum(nil)) != string(f.Hash) {
			return fmt.Errorf("%s: %w", f.Path, release.ErrDamaged)
		}
	}
	return nil
}
