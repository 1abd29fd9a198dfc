package scenario

import (
	"time"

	"valmont.example/kestrel/internal/site/profile"
)

// Action is what a step does.
type Action string

// The actions. Most hit nodes of one role.
const (
	Kill         Action = "kill"
	Pause        Action = "pause"
	Cut          Action = "cut"
	Slow         Action = "slow"
	Reboot       Action = "reboot"
	Wipe         Action = "wipe"
	Rollback     Action = "rollback"
	FillDisk     Action = "fill_disk"
	CorruptDisk  Action = "corrupt_disk"
	KillDisk     Action = "kill_disk"
	SilenceBoard Action = "silence_board"
	GarbleBoard  Action = "garble_board"
	SlipBoard    Action = "slip_board"
	ScaleBoard   Action = "scale_board"
	HoldStage2   Action = "hold_stage2"
	SwitchMenu   Action = "switch_menu"
)

var actions = []Action{Kill, Pause, Cut, Slow, Reboot, Wipe, Rollback, FillDisk, CorruptDisk, KillDisk, SilenceBoard, GarbleBoard, SlipBoard, ScaleBoard, HoldStage2, SwitchMenu}

// HitsNodes reports whether the action is done to nodes.
func (a Action) HitsNodes() bool { return a != HoldStage2 && a != SwitchMenu && !a.HitsBoard() }

// HitsBoard reports whether the action needs a board.
func (a Action) HitsBoard() bool { return a.SpoilsBoard() || a == ScaleBoard }

// SpoilsBoard reports whether the action keeps a board out of its events.
func (a Action) SpoilsBoard() bool { return a == SilenceBoard || a == GarbleBoard || a == SlipBoard }

// Kills reports whether the action ends the node's process.
func (a Action) Kills() bool { return a == Kill || a == Reboot || a == Wipe || a == Rollback }

// Lasts reports whether the action stays in force until it is undone.
func (a Action) Lasts() bool { return a != CorruptDisk && a != SwitchMenu }

// Step is one fault or change, timed from the start of the beam. It hits
// Count running nodes drawn by the seed, or a rack, or a leader (control's, or the farm node that dispatches), or a board.
type Step struct {
	At     time.Duration `yaml:"at"`
	Do     Action        `yaml:"do"`
	Role   string        `yaml:"role,omitempty"`  // a reboot of a whole rack has none
	Count  int           `yaml:"count,omitempty"` // zero: one node, or all of Rack
	Rack   *int          `yaml:"rack,omitempty"`
	Leader bool          `yaml:"leader,omitempty"`
	Board  *int          `yaml:"board,omitempty"`
	Factor float64       `yaml:"factor,omitempty"` // of Slow and ScaleBoard
	For    time.Duration `yaml:"for,omitempty"`    // zero: never undone
	Every  time.Duration `yaml:"every,omitempty"`  // zero: once
}

// BoardFaults lists the steps that hit boards.
func (s Scenario) BoardFaults() (faults []profile.BoardFault) {
	for _, step := range s.Steps {
		if step.Do.HitsBoard() {
			faults = append(faults, profile.BoardFault{Do: string(step.Do), Board: *step.Board, Factor: step.Factor, At: step.At, For: step.For, Every: step.Every})
		}
	}
	return faults
}

// Of returns the number of nodes of a role, and whether there is such a role.
func (c Cluster) Of(role string) (int, bool) {
	n, ok := map[string]int{"readout": c.Readout, "farm": c.Farm, "store": c.Store, "control": c.Control}[role]
	return n, ok
}
