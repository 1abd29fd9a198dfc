package userapi

import (
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
)

func TestARequestIsUnderstoodWholeOrRefused(t *testing.T) {
	for _, c := range []struct {
		request any
		body    string
		ok      bool
	}{
		{new(StopRun), ``, true},
		{new(StopRun), `{"run": 1}`, true},
		{new(StopRun), `{"run_number": 1}`, false},
		{new(StopRun), `{} {"run": 1}`, false},
		{new(StartRun), `{"beam": [{"for_ever": true}]}`, false},
		{new(rpc.None), `{"run": 1}`, false},
		{new(SwitchLines), `{"lines": ["z"], "on": false}`, true},
		{new(SwitchLines), `{"lines": ["z"], "enabled": true}`, false},
		{new(SwitchLines), `{"lines": ["z"]}`, false},
		{new(MaskBoards), `{"boards": [3], "masked": null}`, false},
		{new(Revocation), `{"user": "ada"}`, false},
		{new(MaskBoards), `{"boards": [7, null], "masked": true}`, false},
		{new(MaskBoards), `{"boards": [7], "masked": false, "Masked": true}`, false},
		{new(StartRun), `{"next": true, "token": "a", "external": false}`, true},
		{new(StartRun), `{"next": true, "token": "a", "menu": "b"}`, false},
		{new(StartRun), `{"next": true}`, false},
		{new(StartRun), `{"menu": "b", "beam": null}`, true},
		{new(MoveBacklog), `{"run": 0}`, false},
		{new(MoveBacklog), `{"menu": "b"}`, true},
		{new(SetStanding), `{"node": "store-1", "standing": "absent", "lose_data": true}`, true},
		{new(SetStanding), `{"node": "store-1", "standing": "retired", "lose_data": true}`, false},
		{new(SetStanding), `{"node": "readout-1", "standing": "absent", "lose_data": true}`, false},
		{new(Recover), `{"lose_data": true, "new_site": true}`, false},
		{new(BlockQuery), `{"run": 1, "id": 5, "from": 2}`, false},
		{new(BlockQuery), `{"run": 1, "limit": -1}`, false},
		{new(GivePayload), `{"name": "a", "blocks": {"first": 0, "end": 0}}`, false},
		{new(GivePayload), `{"name": "a", "Blocks": {}}`, false},
		{new(GivePayload), `{"name": "a", "blocks": {"first": 0, "end": 1}}`, true},
		{new(GivePayload), `{"name": "a", "blocks": null}`, true},
		{new(GivePayload), `{"name": "a"}`, true},
		{new(NodeSelection), `{"host": "a", "roles": []}`, false},
		{new(NodeSelection), `{"host": "a", "roles": null}`, true},
		{new(NodeSelection), `{"nodes": ["farm-0"], "roles": []}`, true},
		{new(Hold), ``, false},
		{new(CloseBlock), `{"run": 1}`, false},
		{new(CloseBlock), `{"run": 1, "block": 0}`, true},
	} {
		if err := DecodeRequest([]byte(c.body), c.request); (err == nil) != c.ok {
			t.Errorf("%T %s: %v", c.request, c.body, err)
		}
	}
}
