package fill

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestTheBottleneckIsTheHighestLoadThatLasted(t *testing.T) {
	samples := []model.Load{{Resource: model.FarmResource, Load: 1}}
	for second := range 20 {
		samples = append(samples, model.Load{Resource: model.FarmResource, Load: 0.3},
			model.Load{Resource: model.ReadoutResource, Nodes: []string{fmt.Sprint("readout-", second/10)}, Load: 0.4 + 0.4*float64(second/10)})
	}
	if got := fmt.Sprint(peakLoads(samples)); got != "[{readout [readout-1] 0.8 0 false} {farm [] 0.3 0 false}]" {
		t.Errorf("the loads are %s", got)
	}
}
