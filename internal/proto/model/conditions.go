package model

import (
	"fmt"
	"math"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
)

// ToRunsEnd is the End of a range of blocks that goes on to the end of its run, wherever that will be.
const ToRunsEnd = math.MaxUint64

// ToRunsEndInAPI stands for ToRunsEnd in the API from site version 2 on, since the API's integers are signed.
const ToRunsEndInAPI = math.MaxInt64

// RangeState says how some blocks got their payload of a condition.
type RangeState string

// These are the states of a PayloadRange.
const (
	// Given means that `kestrel conditions put` gave the payload for these blocks.
	Given RangeState = "given"
	// CarriedOver means that the blocks did not have to wait for a payload of their own, and use an earlier one.
	CarriedOver RangeState = "carried_over"
	// FellBack means that stage two waited in vain, and uses the menu's fallback.
	FellBack RangeState = "fallback"
	// Waiting means that the blocks have no payload yet, and that stage two waits for one. Such a range is never stored.
	Waiting RangeState = "waiting"
)

// PayloadRange says which payload of a condition is valid for some of a run's blocks.
type PayloadRange struct {
	Name   string     `json:"name"`
	Run    ids.Run    `json:"run"`
	Blocks ids.Range  `json:"blocks"` // counted from the run's start
	State  RangeState `json:"state"`
	// Hash is the payload's SHA-256. It is empty for the release's default payload, and while the blocks wait.
	Hash string `json:"hash,omitempty"`
	// Cause says why the blocks fell back.
	Cause   string    `json:"cause,omitempty"`
	Added   time.Time `json:"added,omitzero"`
	AddedBy string    `json:"added_by,omitempty"`
	// While the blocks wait, Since is when the first of them ended, and FallbackAt is when it will fall back. FallbackAt
	// is zero if the menu states no time.
	Since      time.Time `json:"since,omitzero"`
	FallbackAt time.Time `json:"fallback_at,omitzero"`
}

// Payload is the entry that stage two's set has for the range's blocks.
func (r PayloadRange) Payload() conditions.Payload {
	return conditions.Payload{Name: r.Name, Hash: r.Hash, FellBack: r.State == FellBack}
}

// Place describes the range's blocks, as in "run 7, blocks 0-599".
func (r PayloadRange) Place() string {
	if r.Blocks.Len() == 1 {
		return fmt.Sprintf("run %d, block %d", r.Run, r.Blocks.First)
	}
	return fmt.Sprintf("run %d, blocks %s", r.Run, BlocksText(r.Blocks))
}

// BlocksText gives a range of blocks as "7", "7-12" or "7-end".
func BlocksText(blocks ids.Range) string {
	switch {
	case blocks.End >= ToRunsEndInAPI:
		return fmt.Sprint(blocks.First, "-end")
	case blocks.Len() == 1:
		return fmt.Sprint(blocks.First)
	}
	return fmt.Sprint(blocks.First, "-", blocks.End-1)
}

// RunOrder is what operators have said about the order in which stage two takes the runs.
type RunOrder struct {
	// HeldRuns lists the runs that are on hold.
	HeldRuns []ids.Run `json:"held_runs,omitempty"`
	// ResumedRuns lists the runs that go on although all of stage two is on hold.
	ResumedRuns []ids.Run `json:"resumed_runs,omitempty"`
	// FirstRun, unless it is 0, goes ahead of older runs.
	FirstRun ids.Run `json:"first_run,omitempty"`
}

// ConditionsStatus says where payloads are lacking.
type ConditionsStatus struct {
	// Awaited has, for each run and condition, the first block that waits for a payload.
	Awaited []PayloadRange `json:"awaited,omitempty"`
	// LastFallback is the range that fell back most recently.
	LastFallback PayloadRange `json:"last_fallback,omitzero"`
	// NotTaken says why stage one cannot take its newest payloads.
	NotTaken string `json:"not_taken,omitempty"`
	// Lost names the payloads of which the stores have lost a part.
	Lost []string `json:"lost,omitempty"`
}
