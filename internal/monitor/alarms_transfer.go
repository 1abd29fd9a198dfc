package monitor

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// transferAlarms watches the movers, and the destinations of the site's transfer policy.
func transferAlarms(o *observation) {
	status := o.Transfer
	if status == nil {
		return
	}
	silentMovers := o.nodes(site.Mover, o.silent)
	o.raiseIf(len(silentMovers) > 0, model.Warning, "mover_silent", "No word from "+someOf(silentMovers),
		"Another mover takes over its transfers, if there is one. Restart it, or take it off the list with `kestrel node retire`.", nodeParties(silentMovers)...)
	o.raiseIf(len(status.Outdated) > 0, model.Warning, "transfer_policy_differs", "The transfer policy of control's leader differs from that of "+someOf(status.Outdated),
		"Such a mover gets no work. Give every machine the same site file, and restart the control nodes and the movers.", nodeParties(status.Outdated)...)

	mover := model.Parties(model.PartyRole, site.Mover)
	if status.Mover != "" {
		mover = model.Parties(model.PartyNode, status.Mover)
	}
	trouble, loss, worst := status.FreeingTrouble, "", status.Destinations[0]
	var unknown, late []string
	for _, d := range slices.Backward(status.Destinations) {
		trouble, loss = cmp.Or(d.Trouble, trouble), cmp.Or(d.Loss, loss)
		if d.BehindS > status.AlarmAfterS {
			late = append(late, d.URL)
		}
		if d.BehindS >= worst.BehindS {
			worst = d
		}
		if o.running() && !slices.Contains(append([]string{"", "debug", "quarantine"}, o.ledger.InForce.Streams...), d.Stream) {
			unknown = append(unknown, d.Stream)
		}
	}
	behind := fmt.Sprintf("The transfer to %s is about %s behind. Waiting: %s", worst.URL, view.Span(worst.BehindS), view.Waiting(worst))
	if late = slices.DeleteFunc(late, func(url string) bool { return url == worst.URL }); len(late) > 0 {
		behind += ". Also behind: " + someOf(late)
	}
	o.raiseIf(worst.BehindS > status.AlarmAfterS, model.Warning, "transfer_behind", behind,
		"The events stay on the stores, which fill up meanwhile. `kestrel transfer status` shows each destination. Check that a mover runs, and the speed of its link.", mover...)
	o.raiseIf(trouble != "", model.Warning, "transfer_failing", "A transfer keeps failing: "+trouble,
		"The mover tries again by itself. Remove the cause; `kestrel transfer status` shows each destination.", mover...)
	o.raiseIf(loss != "", model.Critical, "destination_lost_files", loss,
		"The site frees nothing more, and copies again what the stores still have. Check the storage and its mounts on the movers, and then give `kestrel transfer trust`.", mover...)
	o.raiseIf(len(unknown) > 0, model.Warning, "transfer_stream_unknown", "The menu in force has no stream "+someOf(unknown)+", so the tables that are transferred for it are empty",
		"Correct `streams` under `transfer` in the site file, or acknowledge this if the menu is meant to lack that stream.", model.Parties(model.PartyRole, site.Mover)...)
}
