package transfer

// A manifest that is on tape cannot be written afresh, since it may be another site's, or list what this site has lost.
// So it is brought back.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/util/pace"
)

var errRecalled = errors.New("is on tape, and the bucket has been asked to restore it")

// readOrRecallManifest is readManifest for the run's own folder. It asks for a manifest that is on tape.
func (t *transfer) readOrRecallManifest(ctx context.Context) (Manifest, error) {
	m, err := readManifest(ctx, t.to)
	if !cold(err) {
		return m, err
	}
	if refusal := destination.Recall(ctx, t.to, destination.ManifestName); refusal != nil {
		return m, fmt.Errorf("%w; asking for that failed: %w", err, refusal)
	}
	return m, fmt.Errorf("%s in %s %w", destination.ManifestName, t.to.URL(), errRecalled)
}

// awaitManifest is readOrRecallManifest, except that a command waits for the tape. A mover does other work meanwhile.
func (t *transfer) awaitManifest(ctx context.Context) (Manifest, error) {
	for pause := firstPause; ; pause = min(2*pause, time.Minute) {
		m, err := t.readOrRecallManifest(ctx)
		if !errors.Is(err, errRecalled) || t.Supervisor != nil {
			return m, err
		}
		if pause == firstPause {
			t.Notice("%v; waiting, which can take hours", err)
		}
		if !pace.Sleep(ctx, pause) {
			return m, ctx.Err()
		}
	}
}
