package ledger

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/filer"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/siteversion"
)

// assemble makes the parts of an empty ledger. A part can be given only those that are made before it.
func assemble(config Config, segmentsHint int, now time.Time) *Ledger {
	l := &Ledger{txn: persist.NewTxn(now, config.NewID)}
	l.txn.Speaks = cmp.Or(config.Speaks, siteversion.Spoken())
	l.commits = commitlog.New(now)
	l.fills = timeline.NewFills(l.txn, l.commits)
	l.members = roster.NewMembers(l.txn, l.fills)
	l.members.Listener, l.members.Pulses = health.Listen(len(config.Nodes), now), map[string]health.Pulse{}
	l.staleCheck = roster.NewStaleCheck(l.txn, l.commits, l.members)
	l.answers = bulletin.NewAnswers(l.txn, l.commits, l.fills, l.staleCheck)
	l.history = bulletin.NewHistory(l.txn, l.fills, l.answers)
	l.versions = bulletin.NewVersions(l.txn, l.commits, l.members, l.answers, l.history, now)
	l.menus = bulletin.NewMenus(l.txn, l.answers, l.history)
	l.payloads = gating.NewPayloads(l.txn)
	l.gates = gating.NewGates(l.txn, l.fills, l.history, l.menus, l.payloads)
	l.history.Skipped = l.gates.HandOnAll
	l.orders = bulletin.NewOrders(l.txn, l.commits, l.fills, l.members, l.answers, l.history, l.menus)
	l.tasks = gating.NewTasks(l.txn, l.commits, l.gates)
	l.repairQueue = tracker.NewRepairQueue()
	l.segments = catalog.NewSegments(l.txn, l.commits, l.fills, l.members, l.history, l.tasks, l.repairQueue, segmentsHint)
	l.releases = catalog.NewReleases(l.txn, l.members, l.answers, l.history, l.menus, l.segments)
	l.volumes = catalog.NewVolumes(l.txn, l.fills, l.members, l.history, l.segments)
	l.pages = catalog.NewPages(l.txn, l.commits, l.fills, l.members, l.history, l.tasks, l.segments, l.volumes)
	l.thirdCopies = catalog.NewThirdCopies(l.txn, l.commits, l.members, l.repairQueue, l.segments, l.volumes, config.ArchiveCopies)
	l.transfers = catalog.NewTransfers(l.txn, l.fills, config.Transfer)
	l.leases = custody.NewLeases(l.txn, l.fills, l.members, l.answers, l.history, l.tasks, l.segments, l.gates)
	l.deletions = custody.NewDeletions(l.txn, l.commits, l.fills, l.history, l.segments, l.leases, l.thirdCopies)
	l.blocks = custody.NewBlocks(l.txn, l.commits, l.fills, l.history, l.menus, l.tasks, l.segments, l.volumes, l.deletions, l.transfers)
	l.rounds = custody.NewRounds(l.txn, l.members)
	l.claims = custody.NewClaims(
		l.txn, l.commits, l.fills, l.members, l.orders, l.tasks, l.segments, l.volumes, l.deletions, l.blocks,
		l.rounds,
	)
	l.mirrors = upkeep.NewMirrors(l.txn, l.commits, l.fills, l.members, l.staleCheck, l.history, l.orders, l.gates, l.segments)
	l.allClear = upkeep.NewAllClear(
		l.txn, l.commits, l.fills, l.members, l.staleCheck, l.answers, l.history, l.repairQueue, l.segments, l.volumes,
		l.pages, l.rounds, l.claims, l.mirrors, l.thirdCopies, config.WriteOffAfter,
	)
	l.schedules = steering.NewSchedules(l.txn, l.fills, l.members, l.answers, l.history, l.menus, l.orders)
	l.calibrating = steering.NewCalibrating(
		l.txn, l.fills, l.answers, l.history, l.menus, l.orders, l.payloads, l.gates, l.releases, l.leases,
		l.schedules,
	)
	l.boardChecks = steering.NewBoardChecks(l.txn, l.fills, l.answers, l.history, config.ChecksBoards)
	l.runControl = steering.NewRunControl(l.boardChecks, l.txn, l.fills, l.members, l.answers, l.history, l.menus, l.orders, l.schedules, l.gates)
	l.endings = steering.NewEndings(l.txn, l.commits, l.fills, l.answers, l.history, l.orders, l.tasks, l.blocks, l.rounds, l.claims, l.runControl)
	l.filing = filer.NewFiling(l.txn, l.commits, l.fills, l.members, l.segments, l.volumes, l.blocks, config.VolumeBlocks, l.deletions)
	l.paging = filer.NewPaging(
		l.txn, l.commits, l.fills, l.members, l.tasks, l.repairQueue, l.segments, l.pages, l.deletions,
		config.PageSegments,
	)
	l.repairs = custody.NewRepairs(l.txn, l.members, l.tasks, l.repairQueue, l.segments, l.deletions, l.blocks)
	l.freeing = custody.NewFreeing(l.txn, l.commits, l.fills, l.members, l.answers, l.history, l.segments, l.volumes, l.transfers)
	l.results = custody.NewResults(l.txn, l.commits, l.fills, l.members, l.tasks, l.segments, l.leases, l.deletions, l.blocks, l.claims)
	l.presence = upkeep.NewPresence(
		l.txn, l.commits, l.fills, l.members, l.answers, l.history, l.orders, l.repairQueue, l.segments, l.volumes,
		l.pages, l.allClear, l.runControl, l.filing,
	)
	l.upkeep = upkeep.NewUpkeep(
		l.txn, l.commits, l.fills, l.members, l.answers, l.history, l.orders, l.segments, l.volumes, l.pages, l.leases,
		l.rounds, l.allClear, l.presence, config.WriteOffAfter,
	)
	l.recovery = &recovery{
		Txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, staleCheck: l.staleCheck, answers: l.answers, history: l.history, orders: l.orders,
		mirrors: l.mirrors, segments: l.segments, gates: l.gates, transfers: l.transfers, config: config, known: knownRuns{}, readable: map[int]mirrorwire.Position{}, lacking: map[*tracker.Store][]string{},
	}
	l.storeSync = &storeSync{
		Txn: l.txn, commits: l.commits, members: l.members, repairQueue: l.repairQueue, segments: l.segments, volumes: l.volumes, leases: l.leases,
		deletions: l.deletions, rounds: l.rounds, claims: l.claims, mirrors: l.mirrors, allClear: l.allClear, filing: l.filing, repairs: l.repairs,
		freeing: l.freeing, presence: l.presence, recovery: l.recovery, pages: l.pages, paging: l.paging,
	}
	l.queries = &queries{
		Txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, menus: l.menus, segments: l.segments,
		volumes: l.volumes, pages: l.pages, leases: l.leases, blocks: l.blocks, allClear: l.allClear, releases: l.releases,
		gates: l.gates, transfers: l.transfers,
	}
	l.movers = &movers{
		Txn: l.txn, fills: l.fills, members: l.members, answers: l.answers, history: l.history, transfers: l.transfers, queries: l.queries,
		heard: map[string]moverWord{},
	}
	l.pressure = &pressure{Txn: l.txn, fills: l.fills, gates: l.gates, leases: l.leases, pages: l.pages, queries: l.queries, opened: now}
	return l
}
