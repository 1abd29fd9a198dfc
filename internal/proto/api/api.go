// Package api has the calls that nodes and users make to control: their messages, what each call promises, and a client
// that finds the leader.
//
// Every call is one HTTP POST of a JSON request over mutual TLS, and every call is safe to repeat. The invariant is
// that a reply which carries an order or says "done" is sent only after the state behind it is committed to a quorum,
// so no later leader can contradict it.
//
// Nodes know only fills. So in their messages a field named Run holds a fill's number, which is that of the fill's
// first run.
package api

// Access is the least credential that a call needs.
type Access int

// Any member of the cluster may read. Operators may also change how the experiment
// runs. Nodes may do both, and only they may make node calls.
const (
	ForReaders Access = iota
	ForNodes
	ForOperators
)

// Call ties a path to its request and reply, so that client and server agree.
type Call[Request, Reply any] struct {
	Path   string
	Access Access
}

// None is an empty request or reply.
type None struct{}

// The calls. Each is described at the Client method of the same name.
var (
	CallHeartbeat    = Call[Heartbeat, *Orders]{"/v1/heartbeat", ForNodes}
	CallReportBlocks = Call[BlockReport, uint64]{"/v1/blocks/report", ForNodes}
	CallStoreSync    = Call[StoreSync, StoreOrders]{"/v1/stores/sync", ForNodes}
	CallLease        = Call[LeaseRequest, *Task]{"/v1/tasks/lease", ForNodes}
	CallRenew        = Call[Renewal, None]{"/v1/tasks/renew", ForNodes}
	CallCommit       = Call[Commit, None]{"/v1/tasks/commit", ForNodes}
	CallFail         = Call[Failure, None]{"/v1/tasks/fail", ForNodes}

	CallStatus  = Call[None, Status]{"/v1/status", ForReaders}
	CallRuns    = Call[None, []RunInfo]{"/v1/runs", ForReaders}
	CallBlocks  = Call[BlockQuery, BlockPage]{"/v1/blocks", ForReaders}
	CallStores  = Call[None, StoreList]{"/v1/stores", ForReaders}
	CallMenu    = Call[MenuRef, Menu]{"/v1/menu", ForReaders}
	CallMenus   = Call[None, []Menu]{"/v1/menus", ForReaders}
	CallHistory = Call[HistoryQuery, []Change]{"/v1/history", ForReaders}
	CallNotes   = Call[NoteQuery, []Note]{"/v1/notes", ForReaders}

	CallStartRun     = Call[StartRun, Run]{"/v1/runs/start", ForOperators}
	CallStopRun      = Call[StopRun, Run]{"/v1/runs/stop", ForOperators}
	CallPutMenu      = Call[MenuFile, Menu]{"/v1/menus/put", ForOperators}
	CallSwitchMenu   = Call[MenuRef, Menu]{"/v1/menus/switch", ForOperators}
	CallMoveBacklog  = Call[MoveBacklog, Moved]{"/v1/stage2/move", ForOperators}
	CallHoldStageTwo = Call[Hold, None]{"/v1/stage2/hold", ForOperators}
	CallSetStanding  = Call[SetStanding, None]{"/v1/nodes/standing", ForOperators}
	CallRecover      = Call[Recover, Recovery]{"/v1/recover", ForOperators}
	CallCloseBlock   = Call[CloseBlock, None]{"/v1/blocks/close", ForOperators}
	CallScrub        = Call[None, uint64]{"/v1/scrub", ForOperators}
	CallPutNote      = Call[Note, None]{"/v1/notes/put", ForOperators}
)

// Headers that go with calls.
const (
	// LeaderHeader comes with ErrNotLeader, and names the member to try next.
	LeaderHeader = "Kestrel-Leader"
	// UserHeader is the name that the caller gives for the person at the keyboard. The history records it beside the
	// name that the credentials prove.
	UserHeader = "Kestrel-User"
)

// MaxRequestBytes bounds the JSON of a request, except a task's commit. A reply is never refused for its size: it comes
// from control, and some list all that the ledger has.
const MaxRequestBytes = 32 << 20
