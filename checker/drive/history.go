package drive

import (
	"context"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// noteAbsences records, from a site's history, when others had a readout absent during the run.
func (s *session) noteAbsences(ctx context.Context) error {
	const clockSkew = time.Second
	type change struct {
		Time           time.Time
		Action, Detail string
	}
	changes, err := ask[change](ctx, s, "history")
	if err != nil {
		return err
	}
	since := map[string]time.Time{}
	ended := func(node string, until time.Time) {
		if from, absent := since[node]; absent && until.After(s.start) {
			fault := record.Fault{Do: record.Absent, Nodes: []string{node}, From: from.Add(-clockSkew), Until: until.Add(clockSkew)}
			s.note(func(r *record.Record) { r.Faults = append(r.Faults, fault) })
		}
		delete(since, node)
	}
	for _, c := range changes {
		node, _, _ := strings.Cut(c.Detail, " ")
		if _, absent := since[node]; c.Action == "node absent" && strings.HasPrefix(node, "readout-") && !absent {
			since[node] = c.Time
		} else if c.Action == "node present" {
			ended(node, c.Time)
		}
	}
	for node := range since {
		ended(node, time.Now())
	}
	return nil
}
