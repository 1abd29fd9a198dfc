package model

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Change is one entry of the history: an operator's command, an act of control, or a loss of data.
type Change struct {
	Seq    uint64    `json:"seq"` // from 1
	Time   time.Time `json:"time"`
	Who    string    `json:"who"`
	Action string    `json:"action"`
	Detail string    `json:"detail"`
	Run    ids.Run   `json:"run,omitempty"` // the newest at the time
}
