package cli

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestARetirementThatAHungDiskHoldsUpSaysSo(t *testing.T) {
	for hung, want := range []string{"is not moving", "node absent store-1"} {
		store := model.NodeStatus{Name: "store-1", Ready: hung == 0}
		if err := retireObstacle(model.Status{}, store); !strings.Contains(err.Error(), want) {
			t.Error(err)
		}
	}
}
