package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	manifestFormat  = "kestrel-transfer"
	manifestVersion = 1
)

// Manifest lists what has been verified in a run's folder, with all that is needed to make sense of it.
type Manifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	// Complete means that the run is finished, and Blocks has all of it.
	Complete bool              `json:"complete"`
	Run      api.RunInfo       `json:"run"`
	Menus    map[string]string `json:"menus"` // texts, by version
	Blocks   []Entry           `json:"blocks"`
}

// Entry is one closed block. It has no file if it is empty, or its archive was destroyed.
type Entry struct {
	Block  uint64         `json:"block"`
	First  uint64         `json:"first"`
	End    uint64         `json:"end"`
	State  api.BlockState `json:"state"`
	Saved  uint64         `json:"saved"`
	File   string         `json:"file,omitempty"`
	Bytes  int64          `json:"bytes,omitempty"`
	SHA256 string         `json:"sha256,omitempty"`
}

func (e Entry) holds(id segment.ID) bool { return e.File == destination.FileName(id) }

// errGarbled marks a manifest that can be written afresh, since every file is then copied or verified again.
var errGarbled = errors.New("is damaged")

// readManifest returns the manifest of a run, which is empty if there is none yet.
func readManifest(ctx context.Context, from destination.Destination, run api.Run) (Manifest, error) {
	var text bytes.Buffer
	if err := from.ReadBack(ctx, destination.ManifestName, &text); errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, nil
	} else if err != nil {
		return Manifest{}, err
	}
	var m Manifest
	err := json.Unmarshal(text.Bytes(), &m)
	switch {
	case errors.As(err, new(*json.SyntaxError)):
		err = errGarbled
	case m.Format != manifestFormat:
		err = errors.New("is not a manifest of Kestrel's; choose another destination")
	case m.Version != manifestVersion:
		err = fmt.Errorf("has format version %d, and this program reads %d", m.Version, manifestVersion)
	case err != nil:
		err = errGarbled
	case m.Run.Number != run.Number || !m.Run.Start.Equal(run.Start):
		err = fmt.Errorf("is of another site's run %d; choose another destination", m.Run.Number)
	default:
		return m, nil
	}
	return Manifest{}, fmt.Errorf("%s in %s %w", destination.ManifestName, from.URL(), err)
}

// write stores the manifest, and reads it back.
func (m *Manifest) write(ctx context.Context, to destination.Destination) error {
	m.Format, m.Version = manifestFormat, manifestVersion
	text, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	var back bytes.Buffer
	if err := to.Put(ctx, destination.ManifestName, int64(len(text)), bytes.NewReader(text)); err != nil {
		return err
	}
	if err := to.ReadBack(ctx, destination.ManifestName, &back); err != nil || bytes.Equal(back.Bytes(), text) {
		return err
	}
	return fmt.Errorf("%s reads back differently from how it was written; is another transfer of this run under way?", destination.ManifestName)
}
