package fill

import (
	"context"
	"encoding/json"
	"time"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// The machines of a site talk through notes in the control leader's memory. The
// lead keeps one bulletin up to date, and the others post answers to it. Notes
// are lost with a leader, so each is repeated for as long as it matters.
//
// A note never says what to do to a machine. Each takes its faults from its own
// copy of the scenario, and the only questions are "what did you measure?" and
// "what does your shard of the audit find?".
const (
	bulletinTopic = "fill/bulletin"
	answerTopic   = "fill/answer"
	turnTopic     = "fill/turn" // the Config.Turn at which a machine waits for the run
)

// bulletin is what the lead announces about the fill.
type bulletin struct {
	Fill     string    `json:"fill"` // fingerprint of the scenario and the site
	Lead     string    `json:"lead"`
	Posted   time.Time `json:"posted"` // only ever compared with an earlier one
	Run      model.Run `json:"run"`
	Drained  bool      `json:"drained,omitempty"`
	Question *question `json:"question,omitempty"`
	Verdict  *verdict  `json:"verdict,omitempty"`
}

// question asks hosts for their measurements or, if Shards is set, for an audit.
type question struct {
	ID          string         `json:"id"`
	Hosts       map[string]int `json:"hosts"` // that have yet to answer, with the shard of each
	Shards      int            `json:"shards,omitempty"`
	ReadoutLost bool           `json:"readout_lost,omitempty"`
}

// answer is a host's reply. Until Done is set, it only says that the host is still working.
type answer struct {
	Question string        `json:"question"`
	Posted   time.Time     `json:"posted"`
	Done     bool          `json:"done,omitempty"`
	Seen     *measurements `json:"seen,omitempty"`
	Audit    *audit.Result `json:"audit,omitempty"`
	Error    string        `json:"error,omitempty"`
}

// verdict ends the fill.
type verdict struct {
	Lead       string `json:"lead"` // that has the report
	Violations int    `json:"violations"`
}

func (a *agent) post(ctx context.Context, topic string, note any) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return a.Control.PutNote(ctx, userapi.Note{Topic: topic, Host: a.Name(), Data: data})
}

// readNotes returns a topic's notes by host, without those that do not parse.
func readNotes[T any](ctx context.Context, h *launch.Machine, topic string) (map[string]T, error) {
	notes, err := h.Control.Notes(ctx, topic)
	byHost := map[string]T{}
	for _, note := range notes {
		var value T
		if json.Unmarshal(note.Data, &value) == nil {
			byHost[note.Host] = value
		}
	}
	return byHost, err
}

// readBulletin returns the bulletin that counts, or nil: that of the newest run,
// and of the last lead to take over.
func (a *agent) readBulletin(ctx context.Context) (*bulletin, error) {
	all, err := readNotes[bulletin](ctx, a.Machine, bulletinTopic)
	var newest *bulletin
	for _, lead := range a.Leads() {
		if b, posted := all[lead]; posted && (newest == nil || b.Run.Number >= newest.Run.Number) {
			newest = &b
		}
	}
	return newest, err
}
