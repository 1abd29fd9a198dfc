package site

import (
	"encoding/json"
	"fmt"
)

// StoreList is a list of stores that is short in JSON. Orders carry such lists to every farm node and readout, and a
// large site has thousands of disks.
//
// A store is written as a Node. If it is followed by others that differ only by having the next numbers and the next
// ports, as a machine's disks do, those are left out, and the key "more_disks" counts them.
type StoreList []Node

type storeRun struct {
	Node
	MoreDisks int `json:"more_disks,omitempty"`
}

// maxRun bounds what one item of a list can make its reader allocate.
const maxRun = 255

// disk returns the store that comes k after the run's first.
func (r storeRun) disk(k int) Node {
	r.Index, r.Port = r.Index+k, r.Port+k*PortsPerNode
	return r.Node
}

// MarshalJSON writes the short form.
func (list StoreList) MarshalJSON() ([]byte, error) {
	var runs []storeRun
	for _, n := range list {
		if last := len(runs) - 1; last >= 0 && runs[last].MoreDisks < maxRun && runs[last].disk(runs[last].MoreDisks+1) == n {
			runs[last].MoreDisks++
		} else {
			runs = append(runs, storeRun{Node: n})
		}
	}
	return json.Marshal(runs)
}

// UnmarshalJSON reads the short form, and so also a plain list of nodes.
func (list *StoreList) UnmarshalJSON(text []byte) error {
	var runs []storeRun
	if err := json.Unmarshal(text, &runs); err != nil {
		return err
	}
	*list = nil
	for _, run := range runs {
		if run.MoreDisks < 0 || run.MoreDisks > maxRun {
			return fmt.Errorf("%s is followed by %d disks", run.Name(), run.MoreDisks)
		}
		for k := range run.MoreDisks + 1 {
			*list = append(*list, run.disk(k))
		}
	}
	return nil
}
