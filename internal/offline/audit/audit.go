// Package audit checks a run's promises against what is on the stores' disks.
// It trusts nothing that the farm computed: it reads each copy by itself,
// regenerates the events from the seed, and judges them again.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

const (
	// MaxViolations bounds the violations that a Result lists.
	MaxViolations = 100
	// DefaultSample is the default of Config.Sample.
	DefaultSample = 100
	// A block lists only a few, so that one bad block cannot hide the others.
	maxBlockViolations = 10
)

// Config says what to audit.
type Config struct {
	Reader *archive.Reader
	// Scenario made the run's events. If it is nil, the audit checks what needs
	// no seed: the copies against each other, and the saved events' decisions.
	Scenario *scenario.Scenario
	// Source, if set, is the scenario's for all boards. It saves simulating the collisions again.
	Source *beam.Source
	Run    ids.Run // 0: the newest
	// The audit takes the blocks whose number is Shard modulo Shards. Shards 0 means 1.
	Shard, Shards int
	// ReadoutLost allows events that lack all the boards of any readout. Without it, an event may lack only those
	// of a readout that the run was built without or, if ReadoutsWord is set, that said it lacked events.
	ReadoutLost, ReadoutsWord bool
	// Live allows a run that is still being taken or drained. Its open blocks are left out.
	Live bool
	// Sample is N to judge 1 in N stage-one rejections again; 0: DefaultSample.
	Sample  uint64
	Workers int // 0: one for each core
}

// Result is what an audit found. Dead time is counted in Totals and is no
// violation in itself, as long as its block is marked damaged.
type Result struct {
	Run        ids.Run  `json:"run"`
	Violations []string `json:"violations"` // the first MaxViolations
	Found      uint64   `json:"violations_found"`

	Blocks   uint64       `json:"blocks"`      // audited
	Open     uint64       `json:"blocks_open"` // and so not audited
	Events   uint64       `json:"events"`      // IDs in the audited blocks
	Kept     uint64       `json:"kept"`        // saved, summarised or quarantined
	Copies   uint64       `json:"copies"`      // of those, read and found right
	Rejudged uint64       `json:"rejudged"`
	Spoiled  uint64       `json:"spoiled"` // incomplete events that the scenario's `bad` explains
	Totals   model.Totals `json:"totals"`  // counted from the sheets on the stores

	// Summarised counts those of Kept that are neither saved nor quarantined.
	Summarised uint64 `json:"summarised,omitempty"`
	// Unread counts the copies whose stores did not answer. They are no violation, but the audit is then unfinished.
	Unread     uint64 `json:"copies_unread,omitempty"`
	unanswered error  // the first of their errors
}

// Add joins the result of other blocks to r.
func (r *Result) Add(o Result) {
	r.Run = max(r.Run, o.Run)
	r.Violations = append(r.Violations, o.Violations[:min(len(o.Violations), max(MaxViolations-len(r.Violations), 0))]...)
	r.Found += o.Found
	r.Blocks += o.Blocks
	r.Open += o.Open
	r.Events += o.Events
	r.Kept += o.Kept
	r.Summarised += o.Summarised
	r.Copies += o.Copies
	r.Rejudged += o.Rejudged
	r.Spoiled += o.Spoiled
	r.Unread += o.Unread
	r.unanswered = cmp.Or(r.unanswered, o.unanswered)
	r.Totals.Merge(o.Totals)
}

func (r *Result) violate(format string, args ...any) {
	r.Add(Result{Violations: []string{fmt.Sprintf(format, args...)}, Found: 1})
}

// auditor is what the audits of a run's blocks share.
type auditor struct {
	Config
	run      model.RunInfo
	detector model.Detector
	judge    *replay.Judge
	schedule beam.Schedule
	menus    menu.Cache
}

// Run audits a run. An error means that the audit could not be finished; whatever is
// wrong with the data is in the Result. The program must call judge.ChildMain first.
func Run(ctx context.Context, c Config) (Result, error) {
	if c.Shards = max(c.Shards, 1); c.Shard < 0 || c.Shard >= c.Shards {
		return Result{}, fmt.Errorf("there is no shard %d of %d: shards are numbered from 0", c.Shard, c.Shards)
	}
	if c.Sample == 0 {
		c.Sample = DefaultSample
	}
	a := &auditor{Config: c}
	var err error
	if a.run, err = c.Reader.Run(ctx, c.Run); err != nil {
		return Result{}, err
	}
	if a.detector, err = c.Reader.Detector(ctx, a.run.Number); err != nil {
		return Result{}, err
	}
	if sc := c.Scenario; sc != nil {
		if sc.Detector.Boards != a.detector.Boards {
			return Result{}, fmt.Errorf("run %d has %d boards, so a scenario with %d did not make it", a.run.Number, a.detector.Boards, sc.Detector.Boards)
		}
		if a.detector.Cabling == nil {
			a.detector = model.DetectorOf(sitefile.Local(*sc, "").Site)
		}
		a.schedule = beam.NewSchedule(sc.Rate, sc.Beam)
		if a.Source == nil {
			made := *sc
			made.IgnoreWeights = sc.IgnoreWeights || a.unrecorded()
			if a.Source, err = beam.NewSource(made, 0, sc.Detector.Boards); err != nil {
				return Result{}, err
			}
		}
		a.Source = a.Source.WithFaults(a.run.Faults, a.schedule)
	}
	if a.judge, err = replay.NewJudge(a.detector.Boards, replay.Options{Workers: c.Workers, Releases: c.Reader.Releases}); err != nil {
		return Result{}, err
	}
	defer a.judge.Close()
	return a.auditRun(ctx)
}

func (a *auditor) auditRun(ctx context.Context) (Result, error) {
	result := Result{Run: a.run.Number, Violations: []string{}}
	var blocks []model.Block
	err := a.Reader.EachBlock(ctx, archive.Query{Run: a.run.Number, Blocks: archive.AllBlocks}, func(b model.Block) error {
		blocks = append(blocks, b)
		return nil
	})
	if err != nil {
		return result, err
	}
	if a.Shard == 0 {
		result.Add(a.checkTiling(blocks))
		ofPayloads, err := a.checkPayloads(ctx, blocks)
		if result.Add(ofPayloads); err != nil {
			return result, err
		}
	}
	own := slices.DeleteFunc(blocks, func(b model.Block) bool { return b.Block%uint64(a.Shards) != uint64(a.Shard) })
	err = archive.MapBlocks(ctx, a.Reader, own, a.judge.Workers, a.auditBlock, func(of Result) error {
		result.Add(of)
		return nil
	})
	if err == nil && result.Unread > 0 {
		err = fmt.Errorf("the audit is unfinished, since %d copies could not be asked for: %w", result.Unread, result.unanswered)
	}
	return result, err
}

// checkTiling makes sure that the blocks share out exactly the IDs that the beam made.
func (a *auditor) checkTiling(blocks []model.Block) (r Result) {
	end := a.run.IDs.First
	for i, b := range blocks {
		switch {
		case b.Block != uint64(i):
			r.violate("block %d stands where block %d should", b.Block, i)
		case b.End < b.First || i > 0 && b.First != end:
			r.violate("block %d has IDs %v, but the block before it ends at %d", b.Block, b.Range(), end)
		case a.Scenario != nil && !a.run.Late && (b.First != a.firstID(b.Block) || b.End != a.firstID(b.Block+1)):
			r.violate("block %d has IDs %v, but the beam made [%d,%d) in its time", b.Block, b.Range(), a.firstID(b.Block), a.firstID(b.Block+1))
		}
		end = b.End
	}
	if a.Scenario != nil && len(a.Scenario.Beam) > 0 && !a.run.Stop && !a.run.Late && (a.run.Ended || !a.Live) && end != a.schedule.Events() {
		r.violate("the run's blocks end at ID %d, but the beam made %d events", end, a.schedule.Events())
	}
	return r
}

func (a *auditor) firstID(block uint64) uint64 {
	return a.schedule.IDAt(a.run.OffsetNs + int64(block)*int64(a.run.Block))
}

// unrecorded reports whether the run was taken by a program that recorded no detector, compared no beam times
// and ignored the weights in signal files.
func (a *auditor) unrecorded() bool { return a.run.Detector.Boards == 0 }

// mayLack reports whether events may lack all the boards of a readout.
func (a *auditor) mayLack(readout int) bool {
	return a.ReadoutLost || slices.Contains(a.run.Absent, readout) || a.ReadoutsWord && slices.Contains(a.run.Lacking, readout)
}
