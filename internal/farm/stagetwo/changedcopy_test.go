package stagetwo

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAChangedCopyHoldsStageTwoUpOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ms := newMenus(Config{Metrics: telemetry.NewSet()})
		ms.Refuse(judge.CannotRunError{Menu: "copy", Cause: fmt.Errorf("a file %w", release.ErrChanged)})
		ms.Refuse(judge.CannotRunError{Menu: "original", Cause: release.ErrDamaged})
		if time.Sleep(2 * time.Second); !slices.Equal(ms.Refused(), []string{"original"}) {
			t.Errorf("the node refuses %v", ms.Refused())
		}
	})
}
