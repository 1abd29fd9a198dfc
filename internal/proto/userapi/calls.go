package userapi

import (
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// These are the calls that users may make. Each is described at the Client method of the same name.
var (
	CallStatus  = rpc.Call[rpc.None, model.Status]{Path: "/v1/status", Access: rpc.ForReaders}
	CallRuns    = rpc.Call[rpc.None, []model.RunInfo]{Path: "/v1/runs", Access: rpc.ForReaders}
	CallBlocks  = rpc.Call[BlockQuery, BlockPage]{Path: "/v1/blocks", Access: rpc.ForReaders}
	CallStores  = rpc.Call[rpc.None, StoreList]{Path: "/v1/stores", Access: rpc.ForReaders}
	CallMenu    = rpc.Call[MenuRef, model.Menu]{Path: "/v1/menu", Access: rpc.ForReaders}
	CallMenus   = rpc.Call[rpc.None, []model.Menu]{Path: "/v1/menus", Access: rpc.ForReaders}
	CallHistory = rpc.Call[HistoryQuery, []model.Change]{Path: "/v1/history", Access: rpc.ForReaders}
	CallNotes   = rpc.Call[NoteQuery, []Note]{Path: "/v1/notes", Access: rpc.ForReaders}
	CallPast    = rpc.Call[PastQuery, model.Past]{Path: "/v1/past", Access: rpc.ForReaders}
	CallAlarms  = rpc.Call[rpc.None, []model.AlarmRecord]{Path: "/v1/alarms", Access: rpc.ForReaders}
	CallLines   = rpc.Call[rpc.None, []model.LineRate]{Path: "/v1/lines", Access: rpc.ForReaders}

	CallHistograms     = rpc.Call[HistogramQuery, model.RunHistograms]{Path: "/v1/histograms", Access: rpc.ForReaders}
	CallMenuHistograms = rpc.Call[MenuRef, model.DeclaredHistograms]{Path: "/v1/menu/histograms", Access: rpc.ForReaders}

	CallStartRun     = rpc.Call[StartRun, model.Run]{Path: "/v1/runs/start", Access: rpc.ForOperators}
	CallStopRun      = rpc.Call[StopRun, model.Run]{Path: "/v1/runs/stop", Access: rpc.ForOperators}
	CallPutMenu      = rpc.Call[MenuFile, model.Menu]{Path: "/v1/menus/put", Access: rpc.ForOperators}
	CallSwitchMenu   = rpc.Call[SwitchMenu, model.Menu]{Path: "/v1/menus/switch", Access: rpc.ForOperators}
	CallMoveBacklog  = rpc.Call[MoveBacklog, Moved]{Path: "/v1/stage2/move", Access: rpc.ForOperators}
	CallHoldStageTwo = rpc.Call[Hold, rpc.None]{Path: "/v1/stage2/hold", Access: rpc.ForOperators}
	CallSetStanding  = rpc.Call[SetStanding, rpc.None]{Path: "/v1/nodes/standing", Access: rpc.ForOperators}
	CallMoveReadout  = rpc.Call[MoveReadout, rpc.None]{Path: "/v1/nodes/move", Access: rpc.ForOperators}
	CallRecover      = rpc.Call[Recover, Recovery]{Path: "/v1/recover", Access: rpc.ForOperators}
	CallCloseBlock   = rpc.Call[CloseBlock, rpc.None]{Path: "/v1/blocks/close", Access: rpc.ForOperators}
	CallFlagBlocks   = rpc.Call[FlagBlocks, BlocksFlagged]{Path: "/v1/blocks/flag", Access: rpc.ForOperators}
	CallScrub        = rpc.Call[rpc.None, uint64]{Path: "/v1/scrub", Access: rpc.ForOperators}
	CallPutNote      = rpc.Call[Note, rpc.None]{Path: "/v1/notes/put", Access: rpc.ForOperators}
	CallRevoke       = rpc.Call[Revocation, []string]{Path: "/v1/users/revoke", Access: rpc.ForOperators}
	CallSwitchLines  = rpc.Call[SwitchLines, model.Menu]{Path: "/v1/menus/lines", Access: rpc.ForOperators}
	CallAcknowledge  = rpc.Call[AlarmRef, rpc.None]{Path: "/v1/alarms/acknowledge", Access: rpc.ForOperators}
	CallFree         = rpc.Call[Free, int]{Path: "/v1/blocks/free", Access: rpc.ForOperators}
	CallMaskBoards   = rpc.Call[MaskBoards, model.Mask]{Path: "/v1/boards/mask", Access: rpc.ForOperators}

	CallTrustDestinations = rpc.Call[Trust, []string]{Path: "/v1/transfer/trust", Access: rpc.ForOperators}

	CallReleases    = rpc.Call[rpc.None, []model.ReleaseInfo]{Path: "/v1/releases", Access: rpc.ForReaders}
	CallRelease     = rpc.Call[ReleaseRef, LocatedRelease]{Path: "/v1/release", Access: rpc.ForReaders}
	CallPrepareMenu = rpc.Call[MenuRef, FarmProgress]{Path: "/v1/menus/prepare", Access: rpc.ForOperators}
	CallPutRelease  = rpc.Call[NewRelease, ReleaseReceipt]{Path: "/v1/releases/put", Access: rpc.ForOperators}
)
