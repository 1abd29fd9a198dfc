package drive

import (
	"context"
	"fmt"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// noteHistory records a site's history, with its alarms and late menus, and when others had a readout absent during the run.
func (s *session) noteHistory(ctx context.Context) error {
	const clockSkew = time.Second
	type change struct {
		record.Change
		Alarm record.Alarm
	}
	changes, err := ask[change](ctx, s, "history")
	if err != nil {
		return err
	}
	since := map[string]time.Time{}
	ended := func(node string, until time.Time) {
		if from, absent := since[node]; absent && until.After(s.start) && s.cluster == nil {
			fault := record.Fault{Do: record.Absent, Nodes: []string{node}, From: from.Add(-clockSkew), Until: until.Add(clockSkew)}
			s.note(func() { s.site.Faults = append(s.site.Faults, fault) })
		}
		delete(since, node)
	}
	s.note(func() { s.site.History = nil })
	for _, c := range changes {
		if c.Seq > 0 {
			s.note(func() { s.site.History = append(s.site.History, c.Change) })
		}
		if c.Action == "alarm start" && c.Time.After(s.start) {
			s.note(func() { s.site.Alarms = append(s.site.Alarms, c.Alarm) })
		}
		for _, format := range []string{
			"menu %s began %d blocks late, at block %d of run %d",
			"menu %s had not begun when its fill ended, %d blocks after it was due and before block %d of run %d",
		} {
			var d record.Delay
			if _, err := fmt.Sscanf(c.Detail, format, &d.Menu, &d.Blocks, &d.Block, &d.Run); err == nil && c.Action == "menu late" {
				s.note(func() { s.site.Delays = append(s.site.Delays, d) })
			}
		}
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
