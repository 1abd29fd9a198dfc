package releasestore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/release"
)

// OfPayloadFile hashes a file, and describes it as a condition's payload. Everything in this package that takes a release
// takes such a payload too.
func OfPayloadFile(path string) (Local, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		return Local{}, err
	case !info.Mode().IsRegular():
		return Local{}, fmt.Errorf("%s is not an ordinary file", path)
	case info.Size() == 0:
		return Local{}, fmt.Errorf("%s is empty, and a payload needs at least one byte", path)
	case info.Size() > conditions.MaxPayloadBytes:
		return Local{}, fmt.Errorf("%s has %d bytes, and a payload may have at most %d GiB", path, info.Size(), conditions.MaxPayloadBytes>>30)
	}
	file, err := os.Open(path)
	if err != nil {
		return Local{}, err
	}
	defer func() { _ = file.Close() }() // it was only read
	sum := sha256.New()
	bytes, err := io.Copy(sum, file)
	contents := release.Contents{{Path: release.PayloadPath, Bytes: bytes, Hash: release.Hash(hex.EncodeToString(sum.Sum(nil)))}}
	return Local{contents, func(release.File) (io.ReadCloser, error) { return os.Open(path) }}, err
}

// Payloads is the Registrar with which Put stores payloads.
type Payloads struct{ Control *userapi.Client }

// PutRelease implements Registrar.
func (p Payloads) PutRelease(ctx context.Context, payload userapi.NewRelease) (userapi.ReleaseReceipt, error) {
	return p.Control.StorePayload(ctx, payload)
}
