package launch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
)

func TestASlowStartIsNotCutShort(t *testing.T) {
	m := &Machine{Layout: sitefile.Local(scenario.Default(), t.TempDir())}
	synctest.Test(t, func(t *testing.T) {
		err := m.RetryStart(t.Context(), NewScreen(nil), time.Second, func(ctx context.Context) error {
			if !pace.Sleep(ctx, 30*time.Second) {
				return rpc.ErrUnavailable
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}
