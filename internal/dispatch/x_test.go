package dispatch

import (
	"fmt"
	"testing"
)

func TestX(t *testing.T) { fmt.Println(lostToNarrowPorts(narrowFarmPorts)) }
