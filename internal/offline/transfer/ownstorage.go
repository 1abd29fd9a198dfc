package transfer

import (
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/site"
)

// checkMark fails if the URL is one of the site's own destinations, and leads here to other storage than the site knows.
func (t *transfer) checkMark(ctx context.Context) error {
	if t.Policy == nil {
		return nil
	}
	for _, known := range t.Policy.Destinations {
		if known.Mark == "" || !site.SamePlace(known.URL, t.To) {
			continue
		}
		var here []string
		err := retry(ctx, func() (err error) {
			here, err = destination.Marks(ctx, t.To)
			return err
		})
		if err != nil {
			return err
		} else if !slices.Contains(here, known.Mark) {
			return fmt.Errorf("%s is not the storage that the site has been copying to; if its mount is missing on this machine, mount it", t.To)
		}
	}
	return nil
}
