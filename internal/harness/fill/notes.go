package fill

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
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
)

// bulletin is the lead's word on the fill.
type bulletin struct {
	Fill     string    `json:"fill"` // fingerprint of the scenario and the site
	Lead     string    `json:"lead"`
	Posted   time.Time `json:"posted"` // only ever compared with an earlier one
	Run      api.Run   `json:"run"`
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

// answer is a host's reply, or until Done its word that it is still at work.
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

func (h *host) post(ctx context.Context, topic string, note any) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return h.control.PutNote(ctx, api.Note{Topic: topic, Host: h.name(), Data: data})
}

// readNotes returns a topic's notes by host, without those that do not parse.
func readNotes[T any](ctx context.Context, h *host, topic string) (map[string]T, error) {
	notes, err := h.control.Notes(ctx, topic)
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
func (h *host) readBulletin(ctx context.Context) (*bulletin, error) {
	all, err := readNotes[bulletin](ctx, h, bulletinTopic)
	var newest *bulletin
	for _, lead := range h.leads() {
		if b, posted := all[lead]; posted && (newest == nil || b.Run.Number >= newest.Run.Number) {
			newest = &b
		}
	}
	return newest, err
}

// hosts lists the fill's machines.
func (h *host) hosts() []string {
	var names []string
	for _, n := range h.site.Nodes {
		names = append(names, h.hostOf(n))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// leads lists the machines that may lead, in order of succession. The first
// readout's comes first, since a fill is meant to outlive any other.
func (h *host) leads() []string {
	var names []string
	for _, role := range []site.Role{site.Readout, site.Store, site.Control} {
		if name := h.hostOf(h.site.Of(role)[0]); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// pollPeriod keeps all hosts together to about 500 requests a second. They poll
// before and after the beam only.
func (h *host) pollPeriod() time.Duration {
	return max(200*time.Millisecond, time.Duration(len(h.hosts()))*2*time.Millisecond)
}
