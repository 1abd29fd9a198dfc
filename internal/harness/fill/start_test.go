package fill

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAFillLeavesAloneARunThatNoFillBegan(t *testing.T) {
	finite := []profile.Phase{{For: time.Second, Rate: 1}}
	for name, c := range map[string]struct {
		run           model.Run
		held, drained bool
		want          error
	}{
		"real boards":          {model.Run{Period: model.Period{External: true, Beam: finite}}, false, false, rpc.ErrConflict},
		"an endless run":       {model.Run{}, false, false, rpc.ErrConflict},
		"its held backlog":     {model.Run{Period: model.Period{External: true, Ended: true}}, true, false, rpc.ErrConflict},
		"one that is draining": {model.Run{Period: model.Period{External: true, Ended: true}}, false, false, nil},
		"one that is done":     {model.Run{Period: model.Period{External: true, Ended: true}}, true, true, nil},
		"an earlier fill's":    {model.Run{Period: model.Period{Beam: finite}}, true, false, nil},
	} {
		status := model.Status{Run: &model.RunInfo{Run: c.run, Drained: c.drained}}
		if status.Backlog.Held = c.held; !errors.Is(checkUnused(status), c.want) {
			t.Errorf("%s: %v", name, checkUnused(status))
		}
	}
}

func TestAFillGivesNoCommandToASiteThatIsTakingBeam(t *testing.T) {
	// The fill has no client for control, so any command would panic.
	f := &fill{agent: agent{Machine: &launch.Machine{Place: launch.Place{Site: new(sitefile.File)}}}}
	live := model.Status{Run: &model.RunInfo{Run: model.Run{Period: model.Period{External: true}}}}
	if _, err := f.startRun(t.Context(), live, userapi.StartRun{}); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("got %v", err)
	}
}
