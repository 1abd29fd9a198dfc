package control

import (
	"fmt"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func init() { rules = append(rules, feederAlarms) }

// unmarkedAfterS is how long a readout may have no mark.
const unmarkedAfterS = 2

// feederAlarms names the readouts that are up, but whose boards have stopped feeding them.
func feederAlarms(o *observation) {
	var names []string
	var boards, rate float64
	for n, p := range o.live(site.Readout) {
		rate = max(rate, p.gauge("beam_rate"))
		if unfed := p.gauge("unfed_boards"); n.Standing == api.Present && (unfed > 0 || p.gauge("unmarked_s") >= unmarkedAfterS) {
			names, boards = append(names, n.Name), boards+unfed
		}
	}
	if len(names) == 0 || !o.running() {
		return
	}
	message := "No marks come from the feeder of " + someOf(names)
	if boards > 0 {
		message = fmt.Sprintf("%.0f boards are not fed to %s", boards, someOf(names))
	}
	o.raise(api.Alarm{
		Name: "feeder_stalled", Severity: api.Critical, Losing: true, Parties: api.Parties(api.PartyFeeder, names...),
		Message: fmt.Sprintf("%s, which holds up or spoils %.0f events a second", message, max(rate, o.Rates.Built)),
		Action: "Restart the feeder or driver; it is taken back by itself. The readout's log, and boards.log in its folder, say why it was refused or ended. " +
			"To save events without its boards, use `kestrel board mask`.",
	})
}
