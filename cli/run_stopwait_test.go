package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

func TestAStopThatWaitsDoesNotRepeatItsReason(t *testing.T) {
	var said strings.Builder
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	cmd.SetErr(&said)
	reasons := []string{"two racks are silent", "two racks are silent", "one rack is silent", "one rack is silent"}
	run, err := stopOnceReady(cmd, func() (model.Run, error) {
		if len(reasons) == 0 {
			return model.Run{Number: 7}, nil
		}
		reason := reasons[0]
		reasons = reasons[1:]
		return model.Run{}, rpc.ErrNotReady.With("%s", reason)
	})
	if err != nil || run.Number != 7 || said.String() != "two racks are silent\none rack is silent\n" {
		t.Errorf("it says %q, and ends with run %d and %v", &said, run.Number, err)
	}
}
