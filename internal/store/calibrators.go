package store

import (
	"bytes"
	"context"
	"errors"
	"io"

	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/store/segfiles"
)

// receivePayload is receiveWhole for a calibrator. It fails unless the segment is the part of a payload that its name
// stands for, so that it can neither replace a release's segment nor pass for a copy of one.
func (c *session) receivePayload(ctx context.Context, open *segfiles.OpenSegment) error {
	var records bytes.Buffer
	if err := c.receiveWhole(ctx, open, io.TeeReader(io.LimitReader(c.socket, releasestore.MaxPayloadRecordsBytes), &records)); err != nil {
		return err
	}
	if err := releasestore.CheckPayloadSegment(ctx, open.ID(), records.Bytes(), c.Peers, c.ListStores); err != nil {
		c.Log.Warn("refused a calibrator's write", "user", c.user().Name, "error", err)
		return errors.Join(storewire.Refused, err)
	}
	return nil
}
