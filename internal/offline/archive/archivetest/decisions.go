package archivetest

import (
	"context"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// Decisions lists those on every ID of a block.
func Decisions(ctx context.Context, r *archive.Reader, b model.Block) (all []archive.Decision, err error) {
	encoded, err := r.Fetch(ctx, b, b.Range())
	if err != nil {
		return nil, err
	}
	err = encoded.Decisions(ctx, func(s archive.Span) error {
		all = append(all, s.Decision())
		return nil
	})
	return all, err
}
