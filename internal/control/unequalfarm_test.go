package control

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestASwitchWeighsFarmNodesByTheirWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f farmMenus
		var farm []*nodeapi.Heartbeat
		f.ask("v")
		for i, workers := range []int{1, 1, 100} {
			node := site.Node{Role: site.Farm, Index: i, Workers: workers}
			farm = append(farm, &nodeapi.Heartbeat{Node: node, Loads: []model.Load{{Resource: model.FarmResource, Load: 0.4}}})
			if workers == 1 {
				f.hear(nodeapi.MenuAnswers{Node: node.Name(), Refusals: map[string]string{"v": ""}})
			}
		}
		f.progress("v", farm)
		time.Sleep(mostStragglerWait)
		if f.progress("v", farm).Enough {
			t.Error("2 of 102 workers are enough for a load of 40%")
		}
		f.hear(nodeapi.MenuAnswers{Node: "farm-0", Refusals: map[string]string{"v": "damaged"}})
		f.hear(nodeapi.MenuAnswers{Node: "farm-2", Refusals: map[string]string{"v": ""}})
		if !f.progress("v", farm).Enough {
			t.Error("101 of 102 workers are not enough")
		}
	})
}
