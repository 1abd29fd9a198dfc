package nodeapi

import (
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// These are the calls that only nodes may make. Each is described at the Client method of the same name.
var (
	CallHeartbeat    = rpc.Call[Heartbeat, *model.Orders]{Path: "/v1/heartbeat", Access: rpc.ForNodes}
	CallReportBlocks = rpc.Call[BlockReport, uint64]{Path: "/v1/blocks/report", Access: rpc.ForNodes}
	CallReportBoards = rpc.Call[BoardReport, *model.Orders]{Path: "/v1/boards/report", Access: rpc.ForNodes}
	CallStoreSync    = rpc.Call[StoreSync, StoreOrders]{Path: "/v1/stores/sync", Access: rpc.ForNodes}
	CallLease        = rpc.Call[LeaseRequest, *Task]{Path: "/v1/tasks/lease", Access: rpc.ForNodes}
	CallRenew        = rpc.Call[[]Renewal, []uint64]{Path: "/v1/tasks/renew", Access: rpc.ForNodes}
	CallCommit       = rpc.Call[Commit, rpc.None]{Path: "/v1/tasks/commit", Access: rpc.ForNodes}
	CallFail         = rpc.Call[Failure, rpc.None]{Path: "/v1/tasks/fail", Access: rpc.ForNodes}
	CallRevoked      = rpc.Call[rpc.None, *RevokedList]{Path: "/v1/users/revoked", Access: rpc.ForNodes}
	CallTryMenus     = rpc.Call[MenuAnswers, []string]{Path: "/v1/menus/try", Access: rpc.ForNodes}

	CallAskHistograms    = rpc.Call[HistogramQuestion, HistogramAnswer]{Path: "/v1/histograms/ask", Access: rpc.ForNodes}
	CallReportHistograms = rpc.Call[HistogramReport, rpc.None]{Path: "/v1/histograms/report", Access: rpc.ForNodes}
)
