package monitor

import (
	"slices"
	"strings"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

// autoMaskAlarm is raised while the site's auto_mask would mask boards, but its own bounds forbid that.
func autoMaskAlarm(o *observation) {
	var reasons []string
	if spared := o.AutoMask.Spared; !spared.Empty() {
		reasons = append(reasons, view.Boards(slices.Collect(spared.All()))+", because of its list `never`")
	}
	if excess := o.AutoMask.Excess; !excess.Empty() {
		reasons = append(reasons, view.Boards(slices.Collect(excess.All()))+", because too many boards would then be masked")
	}
	o.raiseIf(len(reasons) > 0, model.Critical, "auto_mask_refused", "auto_mask may not mask "+strings.Join(reasons, ", or "),
		"Events stay incomplete until someone acts. Repair the boards, or use `kestrel board mask`, which the policy's bounds do not limit.",
		boardParties(slices.Collect(o.AutoMask.Spared.Union(o.AutoMask.Excess).All()))...)
}
