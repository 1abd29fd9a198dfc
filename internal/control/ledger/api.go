package ledger

// These are the Ledger's methods that one part serves by itself. Each is explained at that part's method of the same name.

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

func (l *Ledger) Needs(version siteversion.Version, feature string) error {
	return l.txn.Needs(version, feature)
}

func (l *Ledger) SiteVersion() siteversion.Version { return l.txn.SiteVersion() }

func (l *Ledger) FarmNumber(node site.Node) int { return l.members.FarmNumber(node) }

func (l *Ledger) Foreign() (names []string) { return l.members.Foreign() }

func (l *Ledger) Member(name string) (_ roster.Member, known bool) { return l.members.Member(name) }

func (l *Ledger) Members() []roster.Member { return l.members.Members() }

func (l *Ledger) Occupied(node site.Node) bool { return l.members.Occupied(node) }

func (l *Ledger) ReadoutAt(name string) (at site.Node, known bool) { return l.members.ReadoutAt(name) }

func (l *Ledger) Answer(now time.Time, calls func()) (needed uint64, refusal error) {
	return l.answers.Answer(now, calls)
}

func (l *Ledger) AwaitsStores() bool { return l.answers.AwaitsStores() }

func (l *Ledger) HeldUp(d time.Duration, now time.Time) { l.answers.HeldUp(d, now) }

func (l *Ledger) Mirrored(needed uint64, now time.Time) (give bool, wait bool) {
	return l.answers.Mirrored(needed, now)
}

func (l *Ledger) ProbeMirrors() { l.answers.ProbeMirrors() }

func (l *Ledger) Stale() string { return l.answers.Stale() }

func (l *Ledger) Unchecked() (reason string, action string) { return l.answers.Unchecked() }

func (l *Ledger) History(after uint64) []model.Change { return l.history.History(after) }

func (l *Ledger) HistoryLen() uint64 { return l.history.HistoryLen() }

func (l *Ledger) LostRunNews(now time.Time) (news []string) { return l.history.LostRunNews(now) }

func (l *Ledger) SafeHistory(after uint64) []model.Change { return l.history.SafeHistory(after) }

func (l *Ledger) CompleteMenu(who string, version string, text []byte, now time.Time) error {
	return l.menus.CompleteMenu(who, version, text, now)
}

func (l *Ledger) Menu(prefix string) (model.Menu, error) { return l.menus.Menu(prefix) }

func (l *Ledger) Menus() []model.Menu { return l.menus.Menus() }

func (l *Ledger) PayloadsOf(version string) (conditions.Sets, error) {
	return l.menus.PayloadsOf(version)
}

func (l *Ledger) PutMenu(who string, menu model.Menu, now time.Time) model.Menu {
	return l.menus.PutMenu(who, menu, now)
}

func (l *Ledger) EditHistograms(who string, edit HistogramEdit, now time.Time) error {
	return l.menus.EditHistograms(who, edit, now)
}

func (l *Ledger) NoteHistogramEdit(who, version string, now time.Time) {
	l.menus.NoteHistogramEdit(who, version, now)
}

func (l *Ledger) FamilyHistograms(family string) (model.FamilyHistograms, bool) {
	record, edited := l.menus.Histograms[family]
	return record, edited
}

func (l *Ledger) Blank() bool { return l.orders.Blank() }

func (l *Ledger) HearRevocations(list model.Revocations, now time.Time) {
	l.orders.HearRevocations(list, now)
}

func (l *Ledger) MayOrder() bool { return l.orders.MayOrder() }

func (l *Ledger) Orders() *model.Orders { return l.orders.Orders() }

func (l *Ledger) OrdersFor(seen uint64) *model.Orders { return l.orders.OrdersFor(seen) }

func (l *Ledger) Revocations() (_ model.Revocations, checked bool) { return l.orders.Revocations() }

func (l *Ledger) Revoke(who string, request userapi.Revocation, now time.Time) ([]string, error) {
	return l.orders.Revoke(who, request, now)
}

func (l *Ledger) HasTasks() bool { return l.tasks.HasTasks() }

func (l *Ledger) CheckPut(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	return l.releases.CheckPut(hash, segments, now)
}

func (l *Ledger) LocatePayload(hash string) (userapi.LocatedRelease, error) {
	return l.releases.LocatePayload(hash)
}

func (l *Ledger) LocateRelease(nameOrHash string) (userapi.LocatedRelease, error) {
	return l.releases.LocateRelease(nameOrHash)
}

func (l *Ledger) PutRelease(who string, release model.Release, now time.Time) (receipt userapi.ReleaseReceipt, _ error) {
	return l.releases.PutRelease(who, release, now)
}

func (l *Ledger) Release(nameOrHash string) (model.Release, error) {
	return l.releases.Release(nameOrHash)
}

func (l *Ledger) Releases() []model.ReleaseInfo { return l.releases.Releases() }

func (l *Ledger) ReleasesStored() int { return l.releases.ReleasesStored() }

func (l *Ledger) SourcesOf(segments []segment.ID) []model.Source {
	return l.releases.SourcesOf(segments)
}

func (l *Ledger) StorePayload(hash string, segments []segment.ID, now time.Time) (userapi.ReleaseReceipt, error) {
	return l.releases.StorePayload(hash, segments, now)
}

func (l *Ledger) HearProgram(beat *nodeapi.Heartbeat, now time.Time) error {
	return l.versions.HearProgram(beat, now)
}

func (l *Ledger) NodePrograms(now time.Time) (nodes []userapi.NodeProgram, _ error) {
	return l.versions.NodePrograms(now)
}

func (l *Ledger) Notice() siteversion.Notice { return l.versions.Notice() }

func (l *Ledger) FillsToCheck() (list []model.FillToCheck) { return l.boardChecks.FillsToCheck() }

func (l *Ledger) FlagBlocks(who string, request userapi.FlagBlocks, siteBoards int, now time.Time) (none userapi.BlocksFlagged, _ error) {
	return l.boardChecks.FlagBlocks(who, request, siteBoards, now)
}

func (l *Ledger) NoteBoards(found model.BoardFindings, now time.Time) {
	l.boardChecks.NoteBoards(found, now)
}

func (l *Ledger) UnreadBlocks() map[ids.Fill]uint64 { return l.boardChecks.UnreadBlocks() }

func (l *Ledger) BacklogMenus(number ids.Run) (run ids.Run, versions []string, err error) {
	return l.leases.BacklogMenus(number)
}

func (l *Ledger) Fail(failure nodeapi.Failure, now time.Time) { l.leases.Fail(failure, now) }

func (l *Ledger) HasLagging() bool { return l.leases.HasLagging() }

func (l *Ledger) Lease(request nodeapi.LeaseRequest, now time.Time) *nodeapi.Task {
	return l.leases.Lease(request, now)
}

func (l *Ledger) MenusToTry(number ids.Run) []string { return l.leases.MenusToTry(number) }

func (l *Ledger) MoveBacklog(who string, number ids.Run, from []string, to string, now time.Time) {
	l.leases.MoveBacklog(who, number, from, to, now)
}

func (l *Ledger) Renew(renewal nodeapi.Renewal, now time.Time) error {
	return l.leases.Renew(renewal, now)
}

func (l *Ledger) Trouble() custody.Trouble { return l.leases.Trouble() }

func (l *Ledger) Witnesses(version string, now time.Time) int {
	return l.leases.Witnesses(version, now)
}

func (l *Ledger) Scrub(who string, now time.Time) uint64 { return l.allClear.Scrub(who, now) }

func (l *Ledger) ApplyMaskPolicy(policy *site.AutoMask, report nodeapi.BoardReport, now time.Time) error {
	return l.schedules.ApplyMaskPolicy(policy, report, now)
}

func (l *Ledger) AutoMasks(now time.Time) model.AutoMasks { return l.schedules.AutoMasks(now) }

func (l *Ledger) AwaitClock(now time.Time) error { return l.schedules.AwaitClock(now) }

func (l *Ledger) AwaitFront(now time.Time) error { return l.schedules.AwaitFront(now) }

func (l *Ledger) AwaitMask(order steering.MaskOrder, now time.Time) (model.Mask, error) {
	return l.schedules.AwaitMask(order, now)
}

func (l *Ledger) MaskBoards(who string, request userapi.MaskBoards, boards int, now time.Time) (model.Mask, error) {
	return l.schedules.MaskBoards(who, request, boards, now)
}

func (l *Ledger) MaskForStart(policy *site.AutoMask, dead []nodeapi.DeadReadout, detector model.Detector, now time.Time) error {
	return l.schedules.MaskForStart(policy, dead, detector, now)
}

func (l *Ledger) Masked() parcel.Set { return l.schedules.Masked() }

func (l *Ledger) MenuChosen() bool { return l.schedules.MenuChosen() }

func (l *Ledger) MovedTo(now time.Time) (versions []string) { return l.schedules.MovedTo(now) }

func (l *Ledger) OfferMenu(who string, version string, now time.Time) (model.Menu, error) {
	return l.schedules.OfferMenu(who, version, now)
}

func (l *Ledger) SwitchLines(who string, from string, to model.Menu, successors map[string]model.Menu, failing string, detail string, now time.Time) (model.Menu, error) {
	return l.schedules.SwitchLines(who, from, to, successors, failing, detail, now)
}

func (l *Ledger) SwitchMenu(who string, version string, now time.Time) (model.Menu, error) {
	return l.schedules.SwitchMenu(who, version, now)
}

func (l *Ledger) BacklogTrial(version string, number ids.Run, now time.Time) []string {
	return l.calibrating.BacklogTrial(version, number, now)
}

func (l *Ledger) ComingJudging(now time.Time) [2]steering.Judging {
	return l.calibrating.ComingJudging(now)
}

func (l *Ledger) FirstRun(who string, number ids.Run, now time.Time) error {
	return l.calibrating.FirstRun(who, number, now)
}

func (l *Ledger) GivePayload(who string, request userapi.GivePayload, now time.Time) (userapi.PayloadGiven, error) {
	return l.calibrating.GivePayload(who, request, now)
}

func (l *Ledger) HoldRun(who string, number ids.Run, held bool, now time.Time) error {
	return l.calibrating.HoldRun(who, number, held, now)
}

func (l *Ledger) HoldStageTwo(who string, held bool, now time.Time) {
	l.calibrating.HoldStageTwo(who, held, now)
}

func (l *Ledger) PayloadsDue(now time.Time) string { return l.calibrating.PayloadsDue(now) }

func (l *Ledger) StageTwoTrial(version string, chosen ids.Run, now time.Time) []string {
	return l.calibrating.StageTwoTrial(version, chosen, now)
}

func (l *Ledger) TakePayloads(version string, now time.Time) error {
	return l.calibrating.TakePayloads(version, now)
}

func (l *Ledger) VersionsToTry(request userapi.GivePayload, now time.Time) (trials [][]string, _ error) {
	return l.calibrating.VersionsToTry(request, now)
}

func (l *Ledger) WithNewestPayloads(menu string, now time.Time) string {
	return l.calibrating.WithNewestPayloads(menu, now)
}

func (l *Ledger) WithParkedPayloads(menu string, number ids.Run) string {
	return l.calibrating.WithParkedPayloads(menu, number)
}

func (l *Ledger) WithPayloadsFor(menu string, chosen ids.Run, now time.Time) string {
	return l.calibrating.WithPayloadsFor(menu, chosen, now)
}

func (l *Ledger) AwaitBoundary(number ids.Run, now time.Time) error {
	return l.runControl.AwaitBoundary(number, now)
}

func (l *Ledger) ForceStop(who string, number ids.Run, now time.Time) (model.Run, error) {
	return l.runControl.ForceStop(who, number, now)
}

func (l *Ledger) NoteLacking(beat *nodeapi.Heartbeat, now time.Time) {
	l.runControl.NoteLacking(beat, now)
}

func (l *Ledger) StopRun(who string, number ids.Run, now time.Time) (model.Run, error) {
	return l.runControl.StopRun(who, number, now)
}

func (l *Ledger) CloseBlock(who string, request userapi.CloseBlock, now time.Time) error {
	return l.endings.CloseBlock(who, request, now)
}

func (l *Ledger) ReportBlocks(report nodeapi.BlockReport, now time.Time) (uint64, error) {
	return l.endings.ReportBlocks(report, now)
}

func (l *Ledger) CheckFree(request userapi.Free, now time.Time) (ids.Run, error) {
	return l.freeing.CheckFree(request, now)
}

func (l *Ledger) Free(who string, request userapi.Free, now time.Time) (waiting int, _ error) {
	return l.freeing.Free(who, request, now)
}

func (l *Ledger) Commit(commit nodeapi.Commit, now time.Time) error {
	return l.results.Commit(commit, now)
}

func (l *Ledger) CheckStore(beat *nodeapi.Heartbeat) (own bool, _ error) {
	return l.presence.CheckStore(beat)
}

func (l *Ledger) ConfirmPlace(readout string, now time.Time) { l.presence.ConfirmPlace(readout, now) }

func (l *Ledger) Join(node site.Node, now time.Time) error { return l.presence.Join(node, now) }

func (l *Ledger) LeaveBacklog(holder site.Node, now time.Time) { l.presence.LeaveBacklog(holder, now) }

func (l *Ledger) HasBacklog() bool { return l.orders.HasBacklog() }

// BeamTime estimates the newest fill's beam time at some recent moment. There must be a fill.
func (l *Ledger) BeamTime(at time.Time) time.Duration {
	return l.fills.Reached(l.fills.Newest()) + at.Sub(l.txn.Now)
}

func (l *Ledger) LendPlace(spare site.Node, now time.Time) { l.presence.LendPlace(spare, now) }

func (l *Ledger) MoveReadout(who string, to site.Node, now time.Time) error {
	return l.presence.MoveReadout(who, to, now)
}

func (l *Ledger) NoteStandby(spare site.Node, now time.Time) { l.presence.NoteStandby(spare, now) }

func (l *Ledger) SetStanding(who string, request userapi.SetStanding, now time.Time) error {
	return l.presence.SetStanding(who, request, now)
}

func (l *Ledger) BufferWithout(names []string) model.Buffer { return l.upkeep.BufferWithout(names) }

func (l *Ledger) Demand() model.Demand { return l.upkeep.Demand() }

func (l *Ledger) Drain(who string, names []string, lasts time.Duration, now time.Time) error {
	return l.upkeep.Drain(who, names, lasts, now)
}

func (l *Ledger) Duties(names []string) (duties []string) { return l.upkeep.Duties(names) }

func (l *Ledger) Forget(who string, names []string, now time.Time) error {
	return l.upkeep.Forget(who, names, now)
}

func (l *Ledger) NoteDemand(demand model.Demand) { l.upkeep.NoteDemand(demand) }

func (l *Ledger) HoldsUnmaskedEvents(readout site.Node) bool {
	return l.upkeep.HoldsUnmaskedEvents(readout)
}

func (l *Ledger) ReadoutsHoldEvents() bool { return l.upkeep.ReadoutsHoldEvents() }

func (l *Ledger) Resume(who string, names []string, now time.Time) error {
	return l.upkeep.Resume(who, names, now)
}

func (l *Ledger) StopObstacles(names []string, asked time.Time, now time.Time) []upkeep.Obstacle {
	return l.upkeep.StopObstacles(names, asked, now)
}

func (l *Ledger) UsedUnheard(name string) bool { return l.upkeep.UsedUnheard(name) }

func (l *Ledger) DecideAgain(who string, now time.Time) error {
	return l.recovery.DecideAgain(who, now)
}

func (l *Ledger) EndRecoveryHold(who string, now time.Time) error {
	return l.recovery.EndRecoveryHold(who, now)
}

func (l *Ledger) HasBreak() bool { return l.recovery.HasBreak() }

func (l *Ledger) Recover(who string, request userapi.Recover, now time.Time) (userapi.Recovery, error) {
	return l.recovery.Recover(who, request, now)
}

func (l *Ledger) Recovered() map[string][]byte { return l.recovery.Recovered() }

func (l *Ledger) StoreSync(sync nodeapi.StoreSync, now time.Time) (nodeapi.StoreOrders, error) {
	return l.storeSync.StoreSync(sync, now)
}

func (l *Ledger) Blocks(query userapi.BlockQuery) (userapi.BlockPage, error) {
	return l.queries.Blocks(query)
}

func (l *Ledger) LastPayloads(number ids.Run) (set conditions.Set, _ error) {
	return l.queries.LastPayloads(number)
}

func (l *Ledger) LateRun(now time.Time) *model.RunInfo { return l.queries.LateRun(now) }

func (l *Ledger) PayloadRanges(number ids.Run) ([]model.PayloadRange, error) {
	return l.queries.PayloadRanges(number)
}

func (l *Ledger) RunStarts(number ids.Fill) (model.RunStarts, model.FinalRuns) {
	return l.queries.RunStarts(number)
}

func (l *Ledger) MayLackRuns(now time.Time) bool { return l.queries.MayLackRuns(now) }

func (l *Ledger) Runs() []model.RunInfo { return l.queries.Runs() }

func (l *Ledger) RunsBefore(newest ids.Run, followed []ids.Run) (list []model.RunInfo) {
	return l.queries.RunsBefore(newest, followed)
}

func (l *Ledger) RunsOfLastFills(fills int) (list []model.RunInfo) {
	return l.queries.RunsOfLastFills(fills)
}

func (l *Ledger) Status(now time.Time) model.Status { return l.queries.Status(now) }

func (l *Ledger) NoteLoads(loads []model.Load, now time.Time) { l.pressure.NoteLoads(loads, now) }

func (l *Ledger) NotePrescalesAt(fill float64) { l.pressure.NotePrescalesAt(fill) }

func (l *Ledger) MoverSync(report nodeapi.MoverReport, now time.Time) (none nodeapi.MoverOrders, _ error) {
	return l.movers.MoverSync(report, now)
}

func (l *Ledger) TransferStatus(now time.Time) *model.TransferStatus {
	return l.movers.TransferStatus(now)
}

func (l *Ledger) TrustDestinations(who string, now time.Time, replaced ...string) ([]string, error) {
	return l.movers.TrustDestinations(who, now, replaced...)
}
