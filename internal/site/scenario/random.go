package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/site/profile"
)

// Random draws a fault schedule that the promises cover, on a cluster small
// enough that several fit on one machine. It uses `cut`, which needs a
// privilege, only if cuts is set.
//
// Farm nodes fail at any time and in any number. Control, stores and readouts
// each have their own line of faults, which overlap those of the other roles.
// Data is destroyed in one rack only, and on one control member only.
func Random(seed uint64, cuts bool) Scenario {
	const length = 40 * time.Second
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 0)), cuts: cuts}
	s := Default()
	s.Name, s.Seed = fmt.Sprintf("random-%d", seed), seed
	s.Rate = float64(500 * d.between(1, 6))
	s.Detector.Boards, s.Detector.EventBytes = 48, 12000
	s.Busy.Burst = d.between(1, 16)
	s.Menu.Saved = 0.005
	s.Cluster = Cluster{Readout: d.between(2, 4), Farm: d.between(3, 6), Store: 6, Control: 3, Racks: 3}
	s.BufferBytes, s.SpillBytes = 1<<30, 2<<30
	s.Beam = []profile.Phase{{For: length, Rate: 1}}
	s.Expect.Spill, s.Expect.MaxResidence = Allowed, s.ReadoutBuffer
	if d.IntN(2) == 0 {
		s.Bad = Bad{Corrupt: 0.0002, Missing: 0.0002, Duplicate: 0.001, Poison: 0.00005, Fatal: 0.00002}
	}
	d.line(length, func() Step { return d.farmFault(s.Cluster.Farm) })
	d.line(length, d.controlFaults())
	d.line(length, d.storeFaults())
	d.line(length, d.operatorStep)
	if d.IntN(2) == 0 {
		s.drawReadoutFault(d, length)
	}
	if d.IntN(2) == 0 {
		s.drawBoardFault(d, length)
	}
	slices.SortStableFunc(d.steps, func(a, b Step) int { return int(a.At - b.At) })
	s.Steps = d.steps
	return s
}

type drawing struct {
	*rand.Rand
	cuts  bool
	steps []Step
}

func (d *drawing) between(low, high int) int { return low + d.IntN(high-low+1) }

func (d *drawing) seconds(low, high int) time.Duration {
	return time.Duration(d.between(10*low, 10*high)) * 100 * time.Millisecond
}

// step draws one of the actions, lasting a few seconds. Without cuts, a pause
// stands in, so that the rest of the schedule is the same.
func (d *drawing) step(role string, actions ...Action) Step {
	step := Step{Do: actions[d.IntN(len(actions))], Role: role, For: d.seconds(1, 6)}
	switch {
	case step.Do == Cut && !d.cuts:
		step.Do = Pause
	case step.Do == Slow:
		step.Factor = float64(d.between(2, 10))
	case !step.Do.Lasts():
		step.For = 0
	}
	return step
}

// line adds steps that follow one another, with gaps.
func (d *drawing) line(length time.Duration, draw func() Step) {
	for at := d.seconds(1, 12); at < length; {
		step := draw()
		step.At = at
		d.steps = append(d.steps, step)
		at += step.For + d.seconds(3, 12)
	}
}

func (d *drawing) farmFault(nodes int) Step {
	step := d.step("farm", Kill, Kill, Pause, Cut, Slow, Wipe)
	step.Count = min(d.between(1, nodes), d.between(1, nodes))
	return step
}

func (d *drawing) controlFaults() func() Step {
	victim := d.IntN(3)
	return func() Step {
		switch step := d.step("control", Kill, Kill, Pause, Cut, Slow, FillDisk, Wipe, Rollback); {
		case step.Do == Wipe || step.Do == Rollback:
			step.Rack = &victim
			return step
		case d.IntN(2) == 0:
			step.Leader = true
			return step
		default:
			step.Count = d.between(1, 3)
			return step
		}
	}
}

func (d *drawing) storeFaults() func() Step {
	victim := d.IntN(3)
	return func() Step {
		step := d.step("store", Kill, Pause, Cut, Slow, FillDisk, Wipe, Rollback, CorruptDisk)
		if step.Do == Wipe || step.Do == Rollback || step.Do == CorruptDisk {
			step.Rack = &victim
		} else {
			step.Count = min(d.between(1, 6), d.between(1, 6))
		}
		return step
	}
}

func (d *drawing) operatorStep() Step { return d.step("", HoldStage2, SwitchMenu) }

// drawReadoutFault adds one fault to a readout. One that is stopped cannot free
// its memory or catch up beyond its buffer, so the stop is kept well inside that.
// One that is killed loses what it held, and the others must wait for it.
func (s *Scenario) drawReadoutFault(d *drawing, length time.Duration) {
	step := d.step("readout", Kill, Pause, Cut)
	step.At = d.seconds(2, int(length.Seconds())-8)
	if step.Do == Pause {
		step.For = min(step.For/6, s.ReadoutBuffer/2).Round(100 * time.Millisecond)
	}
	if step.Do == Kill {
		const restart = 3 * time.Second
		s.Expect.Incomplete += uint64(s.Rate * (step.For + s.ReadoutBuffer + restart).Seconds())
	}
	d.steps = append(d.steps, step)
}

func (s *Scenario) drawBoardFault(d *drawing, length time.Duration) {
	step := d.step("", SilenceBoard, GarbleBoard, SlipBoard)
	step.At, step.Board = d.seconds(2, int(length.Seconds())-8), new(d.IntN(s.Detector.Boards))
	s.Expect.Incomplete += uint64(s.Rate*step.For.Seconds()) + 1
	d.steps = append(d.steps, step)
}
