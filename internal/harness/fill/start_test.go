package fill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
)

func TestASlowStartIsNotCutShort(t *testing.T) {
	h := &host{site: sitefile.Local(scenario.Default(), t.TempDir())}
	synctest.Test(t, func(t *testing.T) {
		err := h.retryStart(t.Context(), newScreen(nil), time.Second, func(ctx context.Context) error {
			if !pace.Sleep(ctx, 30*time.Second) {
				return api.ErrUnavailable
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}
