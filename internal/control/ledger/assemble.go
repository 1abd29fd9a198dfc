package ledger

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/control/validity"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/sharedtext"
)

// assemble makes the parts of an empty ledger. A part can be given only those that are made before it.
func assemble(config Config, segmentsHint int, now time.Time) *Ledger {
	l := &Ledger{txn: &txn{now: now, head: head{ID: config.NewID}, dirty: map[string]any{}, cold: map[string][]byte{}}}
	l.speaks = cmp.Or(config.Speaks, siteversion.Spoken())
	l.commits = commitlog.New(now)
	l.fills = &fills{txn: l.txn, commits: l.commits}
	l.members = &members{txn: l.txn, fills: l.fills, byName: map[string]*member{}, table: membership.Table{}}
	l.members.listener, l.members.pulses = health.Listen(len(config.Nodes), now), map[string]health.Pulse{}
	l.staleCheck = &staleCheck{txn: l.txn, commits: l.commits, members: l.members, reports: map[int]storeReport{}}
	l.answers = &answers{txn: l.txn, commits: l.commits, fills: l.fills, staleCheck: l.staleCheck}
	l.history = &history{txn: l.txn, fills: l.fills, answers: l.answers}
	l.versions = &versions{txn: l.txn, commits: l.commits, members: l.members, answers: l.answers, history: l.history, began: now, programs: map[process]heardProgram{}}
	l.menus = &menus{
		txn: l.txn, answers: l.answers, history: l.history,
		texts: map[string]sharedtext.Text{}, rules: map[string][]conditions.Rule{}, sets: map[string]conditions.Set{},
	}
	l.payloads = &payloads{txn: l.txn, table: validity.Table{}}
	l.gates = &gates{txn: l.txn, fills: l.fills, history: l.history, menus: l.menus, payloads: l.payloads, epoch: 1}
	l.history.skipped = l.gates.handOnAll
	l.orders = &orders{txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, history: l.history, menus: l.menus}
	l.tasks = &tasks{
		txn: l.txn, commits: l.commits, gates: l.gates,
		judges: queue[*task]{before: segmentFirst}, suspects: queue[*task]{before: segmentFirst}, archives: queue[*task]{before: blockFirst},
		comparisons: queue[*task]{before: blockFirst}, later: newTimers[*task](),
	}
	l.repairQueue = &repairQueue{due: queue[repairEntry]{before: repairEntry.before}, shortOfThird: map[*seg]struct{}{}}
	l.segments = &segments{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, history: l.history, tasks: l.tasks, repairQueue: l.repairQueue,
		byID: make(map[segment.ID]*seg, segmentsHint), offers: map[*seg]struct{}{}, gone: map[*seg]struct{}{}, deferring: map[*seg]struct{}{},
		keptResults: map[blockKey][]*seg{},
	}
	l.releases = &releases{
		txn: l.txn, members: l.members, answers: l.answers, history: l.history, menus: l.menus, segments: l.segments, payloads: map[string][]segment.ID{},
	}
	l.volumes = &volumes{txn: l.txn, fills: l.fills, members: l.members, history: l.history, segments: l.segments}
	l.pages = &pages{txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, history: l.history, tasks: l.tasks, segments: l.segments, volumes: l.volumes, byName: map[uint64]*page{}}
	l.thirdCopies = &thirdCopies{
		txn: l.txn, commits: l.commits, members: l.members, repairQueue: l.repairQueue, segments: l.segments, volumes: l.volumes, wanted: config.ArchiveCopies,
	}
	l.transfers = &transfers{txn: l.txn, fills: l.fills, policy: config.Transfer, byRun: map[ids.Run]*transferRecord{}}
	l.leases = &leases{
		txn: l.txn, fills: l.fills, members: l.members, answers: l.answers, history: l.history, tasks: l.tasks,
		segments: l.segments, gates: l.gates,
		byNumber: map[uint64]*lease{}, speeds: [jobs]map[string]speed{{}, {}, {}, {}}, stalls: map[string]stall{}, refused: map[string]time.Time{},
	}
	l.deletions = &deletions{
		txn: l.txn, commits: l.commits, fills: l.fills, history: l.history, segments: l.segments, leases: l.leases, thirdCopies: l.thirdCopies,
		entries: map[string]*deletionEntry{}, kept: map[segment.ID]*keptSegment{}, standIns: map[segment.ID]standIn{}, forGood: map[segment.ID]bool{},
		beatenBy: map[uint64]segment.ID{},
	}
	l.blocks = &blocks{
		txn: l.txn, commits: l.commits, fills: l.fills, history: l.history, menus: l.menus, tasks: l.tasks, segments: l.segments,
		volumes: l.volumes, deletions: l.deletions, transfers: l.transfers,
	}
	l.rounds = &rounds{txn: l.txn, members: l.members}
	l.claims = &claims{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, orders: l.orders, tasks: l.tasks, segments: l.segments, volumes: l.volumes,
		deletions: l.deletions, blocks: l.blocks, rounds: l.rounds,
		unsaved: map[*fill]struct{}{}, inherited: map[*fill]ids.Set{}, comparisons: map[segment.ID]*comparison{},
	}
	l.mirrors = &mirrors{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, staleCheck: l.staleCheck, history: l.history, orders: l.orders,
		gates: l.gates, segments: l.segments, records: map[string][]byte{}, menuRecords: map[string]sharedtext.Text{},
	}
	l.allClear = &allClear{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, staleCheck: l.staleCheck, answers: l.answers, history: l.history,
		repairQueue: l.repairQueue, segments: l.segments, volumes: l.volumes, pages: l.pages, rounds: l.rounds, claims: l.claims, mirrors: l.mirrors,
		thirdCopies:   l.thirdCopies,
		writeOffAfter: config.WriteOffAfter,
	}
	l.schedules = &schedules{txn: l.txn, fills: l.fills, members: l.members, answers: l.answers, history: l.history, menus: l.menus, orders: l.orders}
	l.calibrating = &calibrating{
		txn: l.txn, fills: l.fills, answers: l.answers, history: l.history, menus: l.menus, orders: l.orders, payloads: l.payloads, gates: l.gates,
		releases: l.releases, leases: l.leases, schedules: l.schedules,
	}
	l.boardChecks = &boardChecks{txn: l.txn, fills: l.fills, answers: l.answers, history: l.history, enabled: config.ChecksBoards}
	l.runControl = &runControl{
		boardChecks: l.boardChecks, txn: l.txn, fills: l.fills, members: l.members, answers: l.answers, history: l.history, menus: l.menus,
		orders: l.orders, schedules: l.schedules, gates: l.gates,
	}
	l.endings = &endings{
		txn: l.txn, commits: l.commits, fills: l.fills, answers: l.answers, history: l.history, orders: l.orders,
		tasks: l.tasks, blocks: l.blocks, rounds: l.rounds, claims: l.claims, runControl: l.runControl,
	}
	l.filing = &filing{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, segments: l.segments, volumes: l.volumes, blocks: l.blocks,
		volumeBlocks: cmp.Or(config.VolumeBlocks, defaultVolumeBlocks), resting: map[blockKey]time.Time{},
		deletions: l.deletions,
	}
	l.paging = &paging{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, tasks: l.tasks, repairQueue: l.repairQueue, segments: l.segments,
		pages: l.pages, deletions: l.deletions, size: cmp.Or(config.PageSegments, defaultPageSegments), overdue: map[*store]bool{},
	}
	l.repairs = &repairs{
		txn: l.txn, members: l.members, tasks: l.tasks, repairQueue: l.repairQueue, segments: l.segments, deletions: l.deletions, blocks: l.blocks,
		later: newTimers[*seg](),
	}
	l.freeing = &freeing{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, history: l.history, segments: l.segments,
		volumes: l.volumes, transfers: l.transfers,
	}
	l.results = &results{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, tasks: l.tasks, segments: l.segments, leases: l.leases,
		deletions: l.deletions, blocks: l.blocks, claims: l.claims,
	}
	l.presence = &presence{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, history: l.history, orders: l.orders,
		repairQueue: l.repairQueue, segments: l.segments, volumes: l.volumes, pages: l.pages, allClear: l.allClear, runControl: l.runControl, filing: l.filing,
	}
	l.upkeep = &upkeep{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, history: l.history, orders: l.orders, segments: l.segments,
		volumes: l.volumes, pages: l.pages, leases: l.leases, rounds: l.rounds, allClear: l.allClear, presence: l.presence, writeOffAfter: config.WriteOffAfter,
	}
	l.recovery = &recovery{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, staleCheck: l.staleCheck, answers: l.answers, history: l.history, orders: l.orders,
		mirrors: l.mirrors, segments: l.segments, gates: l.gates, transfers: l.transfers, config: config, known: knownRuns{}, readable: map[int]mirrorwire.Position{}, lacking: map[*store][]string{},
	}
	l.storeSync = &storeSync{
		txn: l.txn, commits: l.commits, members: l.members, repairQueue: l.repairQueue, segments: l.segments, volumes: l.volumes, leases: l.leases,
		deletions: l.deletions, rounds: l.rounds, claims: l.claims, mirrors: l.mirrors, allClear: l.allClear, filing: l.filing, repairs: l.repairs,
		freeing: l.freeing, presence: l.presence, recovery: l.recovery, pages: l.pages, paging: l.paging,
	}
	l.queries = &queries{
		txn: l.txn, commits: l.commits, fills: l.fills, members: l.members, answers: l.answers, menus: l.menus, segments: l.segments,
		volumes: l.volumes, pages: l.pages, leases: l.leases, blocks: l.blocks, allClear: l.allClear, releases: l.releases,
		gates: l.gates, transfers: l.transfers,
	}
	l.movers = &movers{
		txn: l.txn, fills: l.fills, members: l.members, answers: l.answers, history: l.history, transfers: l.transfers, queries: l.queries,
		heard: map[string]moverWord{},
	}
	l.pressure = &pressure{txn: l.txn, fills: l.fills, gates: l.gates, leases: l.leases, pages: l.pages, queries: l.queries, opened: now}
	return l
}
