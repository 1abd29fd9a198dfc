package trial

// This file says which payloads stage two would give a sample's events. A cut can keep every event with one block's
// payload and none with another's, so a move is tried with each event's own.

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// runPayloads has the payloads that users have given for one run, and for those before it.
type runPayloads struct {
	run     model.RunInfo
	given   []model.PayloadRange // in order of condition and block
	earlier conditions.Set
	now     time.Time
}

func readPayloads(ctx context.Context, reader *archive.Reader, number ids.Run) (*runPayloads, error) {
	p := &runPayloads{now: time.Now()}
	ledger, has := reader.Ledger.(archive.ConditionsLedger)
	if !has {
		return p, nil
	}
	runs, err := reader.Ledger.Runs(ctx)
	at := slices.IndexFunc(runs, func(r model.RunInfo) bool { return r.Number == number })
	if at < 0 {
		return p, err
	}
	p.run = runs[at]
	if p.given, err = ledger.PayloadRanges(ctx, number); err == nil && at > 0 {
		p.earlier, err = ledger.LastPayloads(ctx, runs[at-1].Number)
	}
	p.given = slices.DeleteFunc(p.given, func(r model.PayloadRange) bool { return r.State != model.Given })
	return p, err
}

// latest returns the payload that was given for a block, or else for the nearest one before it.
func (p *runPayloads) latest(name string, block uint64) (_ conditions.Payload, isOwn bool) {
	for _, r := range slices.Backward(p.given) {
		if r.Name == name && r.Blocks.First <= block {
			return r.Payload(), r.Blocks.Has(block)
		}
	}
	earlier, _ := p.earlier.Find(name)
	return conditions.Payload{Name: name, Hash: earlier.Hash}, false
}

// overdue returns a menu's rules as if the wait had run out for each payload whose fallback the other menu changes. A job
// may be dead already, and then the fallbacks decide.
func overdue(rules, others []conditions.Rule) []conditions.Rule {
	rules = slices.Clone(rules)
	for i, rule := range rules {
		differs := func(o conditions.Rule) bool {
			return o.Name == rule.Name && o.FallbackToDefault != rule.FallbackToDefault
		}
		if rule.FallbackAfter > 0 && slices.ContainsFunc(others, differs) {
			rules[i].Wait = false
		}
	}
	return rules
}

// complete adds stage two's payloads under some rules to those with which an event of a block was recorded. The previous
// payload stands in for one that the block still waits for.
func (p *runPayloads) complete(recorded conditions.Sets, rules []conditions.Rule, block uint64) conditions.Sets {
	age := p.now.Sub(p.run.Start) - time.Duration(block+1)*p.run.Block
	for _, rule := range rules {
		payload, isOwn := p.latest(rule.Name, block)
		_, decided := recorded[1].Find(rule.Name)
		waits := rule.Wait && (rule.FallbackAfter == 0 || age < rule.FallbackAfter)
		switch {
		case !rule.ReadIn[1]:
		case rule.FallbackToDefault && !isOwn && !waits:
			recorded[1] = recorded[1].With(conditions.Payload{Name: rule.Name})
		case !decided && payload.Hash != "":
			recorded[1] = recorded[1].With(payload)
		}
	}
	return recorded
}
