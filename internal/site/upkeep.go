package site

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Upkeep says how a site carries on by itself when some of its hardware is dead.
type Upkeep struct {
	StartNeeds StartNeeds
	// WriteOffAfter is how long a store must be out of order before control writes it off. It is 0 for
	// DefaultWriteOffAfter, and NeverWriteOff if that is left to an operator.
	WriteOffAfter time.Duration
}

// These are values of Upkeep.WriteOffAfter. The default outlasts a slow reboot.
const DefaultWriteOffAfter, NeverWriteOff time.Duration = 30 * time.Minute, -1

// StartNeeds is how many nodes must be ready for a fill to start. A zero field leaves the number to control.
type StartNeeds struct {
	Farm, Stores Quota
	Racks        int // that have a store which is ready
}

// Quota is a number of nodes, or else a share of them.
type Quota struct {
	Nodes   int
	Percent float64
}

// ParseQuota reads a quota such as "12" or "90%". An empty text gives the zero Quota.
func ParseQuota(text string) (Quota, error) {
	if digits, isShare := strings.CutSuffix(text, "%"); isShare {
		if percent, err := strconv.ParseFloat(digits, 64); err == nil && percent > 0 && percent <= 100 {
			return Quota{Percent: percent}, nil
		}
	} else if nodes, err := strconv.Atoi(text); text == "" || err == nil && nodes > 0 {
		return Quota{Nodes: nodes}, nil
	}
	return Quota{}, fmt.Errorf("%q is neither a number of nodes from 1 up, nor a share of at most 100%%, such as 90%%", text)
}

// Of returns how many out of so many nodes the quota asks for.
func (q Quota) Of(nodes int) int {
	return q.Nodes + int(math.Ceil(q.Percent*float64(nodes)/100))
}
