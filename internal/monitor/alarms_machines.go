package monitor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// outsideFor is how long a control node may take to join the quorum.
const outsideFor = 3 * time.Second

// advisedLedgerBytes is the largest database that etcd is designed for. It is not set as a quota, because past a quota
// no member could become leader, and nothing could even be read.
const advisedLedgerBytes = 8 << 30

func diskAlarms(o *observation) {
	const makeRoom = "Free finished runs with `kestrel transfer --free`, or add stores. Never delete segment files by hand."
	full, _ := o.flagged("disk_full", site.Store)
	failing, _ := o.flagged("disk_refusing", site.Store)
	hung, _ := o.flagged("disk_hung", site.Store)
	missing, vacant := o.flagged("disk_missing", site.Store)
	unwritable := slices.Concat(full, failing, hung, missing)
	racks := o.racks(func(n model.NodeStatus) bool { return n.Alive && !slices.Contains(unwritable, n.Name) })
	severity, effect := model.Warning, ""
	if racks < 2 {
		severity, effect = model.Critical, ", so events cannot be stored on two racks"
	}
	losing := racks < 2 && o.Rates.DeadTime > 0
	o.blame(full, model.Alarm{Name: "store_full", Severity: severity, Losing: losing, Message: "Disk full" + effect, Action: makeRoom})
	o.blame(failing, model.Alarm{
		Name: "store_failing", Severity: severity, Losing: losing, Message: "Disk refusing writes" + effect,
		Action: "The store's log has the error, and it tries again by itself. If that lasts, replace the disk, and give `kestrel disk format FOLDER`.",
	})
	o.blame(hung, model.Alarm{
		Name: "store_hung", Severity: severity, Losing: losing, Message: "Disk not answering" + effect,
		Action: "Its data is not written off, and it is used again once it answers. If that lasts, reboot its machine, or write it off with `kestrel node absent`.",
	})
	action := "Mount the disk. If it is lost, mount a new one and give `kestrel disk format FOLDER` on its machine."
	if len(vacant) > 0 && vacant[0].last.Obstacle != nil {
		action += fmt.Sprintf(" On %s, %s.", vacant[0].last.Node.Host, vacant[0].last.Obstacle.Cause)
	}
	o.blame(missing, model.Alarm{Name: "store_disk_missing", Severity: severity, Losing: losing, Message: "Disk missing" + effect, Action: action})

	filling, pulses := o.flagged("disk_filling", site.Store)
	free, soonest := math.Inf(1), math.Inf(1)
	for _, p := range pulses {
		free = min(free, p.gauge("disk_free_bytes"))
		if in := p.gauge("disk_full_in_s"); in > 0 {
			soonest = min(soonest, in)
		}
	}
	if len(filling) > 0 {
		message := fmt.Sprintf("Disk filling, with as little as %s left", humanize.IBytes(uint64(free)))
		if soonest < 1e6 {
			message += fmt.Sprintf(", or %v at this pace", time.Duration(math.Ceil(soonest))*time.Second)
		}
		o.blame(filling, model.Alarm{Name: "store_filling", Severity: model.Warning, Message: message, Action: makeRoom})
	}

	denied, _ := o.flagged("disk_denied", site.Store)
	o.blame(denied, model.Alarm{
		Name: "store_permissions", Severity: model.Warning, Message: "Not permitted to read its own files",
		Action: "The disk is sound. Give the store's folder, and all that is in it, to the user that the store runs as.",
	})

	overdue, _ := o.flagged("scrub_overdue", site.Store)
	o.blame(overdue, model.Alarm{
		Name: "scrub_overdue", Severity: model.Warning, Message: "Some files have not been read back within scrub_period",
		Action: "The disk is too busy or too slow to read all that it holds in that time. Check the disk, add stores, or raise `scrub_period` in the site file.",
	})

	damaged, _ := o.flagged("disk_damage", site.Store)
	o.blame(damaged, model.Alarm{
		Name: "store_damage", Severity: model.Warning, Message: "Damaged or unreadable files found",
		Action: "They are repaired from the other copy, and the store's log names them. If this recurs, `kestrel node retire` the store and replace its disk.",
	})
}

func quorumAlarms(o *observation) {
	var outside []string
	var size float64
	for n, p := range o.live(site.Control) {
		if p.gauge("outside_quorum_s") > outsideFor.Seconds() && !o.waking {
			outside = append(outside, n.Name)
		}
		size = max(size, p.gauge("ledger_bytes"))
	}
	o.blame(outside, model.Alarm{
		Name: "control_outside_quorum", Severity: model.Warning, Message: "Running, but no part of control's quorum",
		Action: "Stop no other control node. Its log says what it waits for; check its disk, and its peer port from the other control nodes.",
	})
	short, _ := o.flagged("ledger_disk_short", site.Control)
	o.blame(short, model.Alarm{
		Name: "control_disk", Severity: model.Warning, Message: "Control's disk is full, or nearly",
		Action: "Make room on it: 256 MiB and twice the database. A member with a full disk leaves the quorum, and returns by itself.",
	})
	if size > advisedLedgerBytes/2 {
		o.raise(model.Alarm{
			Name: "ledger_large", Severity: model.Warning, Parties: model.Parties(model.PartyRole, site.Control),
			Message: fmt.Sprintf("Control's database has %s, and etcd is made for %s", humanize.IBytes(uint64(size)), humanize.IBytes(advisedLedgerBytes)),
			Action:  "Elections and restarts grow slow. Check that stores in two racks have room for the records that control files, use longer blocks, and keep twice that size free on control's disks.",
		})
	}
}

func nameAlarms(o *observation) {
	names, _ := o.flagged("names_unresolved", site.AllRoles...)
	o.blame(names, model.Alarm{
		Name: "names_unresolved", Severity: model.Warning, Message: "DNS gives no address for some of the site's hosts, as seen from",
		Action: "Running nodes keep the addresses that they have, but a restarted one needs DNS. Their logs name the hosts.",
	})
}

func certificateAlarms(o *observation) {
	var nodes, due []string
	for _, role := range site.AllRoles {
		for n, p := range o.live(role) {
			for holder, at := range telemetry.Family(p.last.Metrics.Gauges, "certificate_ends_at") {
				if at > 0 {
					nodes, due = append(nodes, n.Name), append(due, holder+" on "+time.Unix(int64(at), 0).UTC().Format(time.DateOnly))
				}
			}
		}
	}
	slices.Sort(due)
	o.blame(slices.Compact(nodes), model.Alarm{
		Name: "credentials_expiring", Severity: model.Warning, Message: "Certificates end (" + someOf(slices.Compact(due)) + "), as seen from",
		Action: "Renew a user's with `kestrel site user`, and web.pem with `kestrel site init`. For node.pem, make new credentials between runs.",
	})
}
