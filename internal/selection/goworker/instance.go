package goworker

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/trigger"
)

// Instance runs one registered algorithm, with one set of constants.
type Instance struct {
	spec      trigger.Spec
	setup     trigger.Setup
	algorithm trigger.Algorithm // nil while it has yet to be set up

	// The algorithm's input is copied afresh for each run, so that an algorithm which changes it, by sorting a table for
	// example, affects no other.
	in        trigger.Input
	event     event.Event
	needs     []trigger.Table
	out       trigger.Table
	unfetched []int // the boards that the algorithm has asked for in vain
}

// NewInstance finds a registered algorithm. The instance must be SetUp before it runs.
func NewInstance(name string, version int, setup trigger.Setup) (*Instance, error) {
	spec, registered := trigger.LookupVersion(name, version)
	if !registered {
		return nil, fmt.Errorf("the program has not registered version %d of it from an init function", version)
	}
	return &Instance{spec: spec, setup: setup, needs: make([]trigger.Table, len(spec.Needs))}, nil
}

// Ready reports whether the instance is set up. It no longer is after a panic.
func (i *Instance) Ready() bool { return i.algorithm != nil }

// SetUp calls the algorithm's New.
func (i *Instance) SetUp() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("its Spec.New panicked: %v", cause)
		}
	}()
	own := trigger.Setup{Boards: i.setup.Boards, Calibration: maps.Clone(i.setup.Calibration), ByBoard: map[string][]float64{}}
	for name, table := range i.setup.ByBoard {
		own.ByBoard[name] = slices.Clone(table)
	}
	own.Conditions = map[string][]byte{}
	maps.Copy(own.Conditions, i.spec.Conditions)
	maps.Copy(own.Conditions, i.setup.Conditions)
	if i.algorithm = i.spec.New(own); i.algorithm == nil {
		return errors.New("its Spec.New returned nil")
	}
	return nil
}

// Give supplies one of the tables that the next Run needs, which another instance has computed.
func (i *Instance) Give(need int, from *Instance, values []float64) {
	i.needs[need].CopyFrom(&trigger.Table{Width: len(from.spec.Columns), Columns: from.spec.Columns, Values: values})
}

// Run computes the table of one event. Its values are valid until the next Run.
func (i *Instance) Run(e *event.Event) (t boundary.Table) {
	defer func() {
		if t.Status == boundary.NotRun {
			t = boundary.Table{Status: boundary.Failed, Message: fmt.Sprint(recover())}
			i.algorithm = nil // scratch memory that is left half written could change later decisions
		}
		if len(i.unfetched) > 0 {
			i.out.Reset()
			i.out.Width = 1
			for _, board := range i.unfetched {
				i.out.Add(float64(board))
			}
			t = boundary.Table{Status: boundary.NeedsBoard, Work: t.Work, Values: i.out.Values}
		}
	}()
	i.event, i.unfetched = e.Watching(&i.unfetched), i.unfetched[:0]
	i.in = trigger.Input{Event: &i.event, Needs: i.in.Needs[:0]}
	for need := range i.needs {
		i.in.Needs = append(i.in.Needs, &i.needs[need])
	}
	i.out.Reset()
	i.out.Width, i.out.Columns = len(i.spec.Columns), i.spec.Columns
	i.algorithm.Run(&i.in, &i.out)
	switch {
	case len(i.out.Values) > boundary.MaxTableValues:
		return boundary.Table{Status: boundary.Exhausted, Work: i.in.Work}
	case i.in.Exhausted:
		return boundary.Table{Status: boundary.Exhausted, Work: i.in.Work, Values: i.out.Values}
	}
	return boundary.Table{Status: boundary.Good, Work: i.in.Work, Values: i.out.Values}
}
