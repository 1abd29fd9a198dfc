package stagetwo

import (
	"context"
	"fmt"

	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// Worker turns a task's inputs into its output. All its I/O goes through its fields, which must be set.
type Worker struct {
	Name   string // of the node
	Stores Stores
	Menu   func(ctx context.Context, version string) (*menu.Menu, error)
	Judge  func(ctx context.Context, produce func(add func(judge.Case) error) error, consume func(judge.Judged)) error
	// Enter and Advance report progress, and Judged each sheet whose result has been written.
	Enter   func(api.Step)
	Advance func()
	Judged  func(m *menu.Menu, before, after *parcel.Sheet, events int)
}

// Do writes a task's output to two racks, and returns the commit that makes it count.
func (w *Worker) Do(ctx context.Context, task *api.Task) (api.Commit, error) {
	switch {
	case task.Kind == api.Judge && len(task.Inputs) == 1:
		return w.judge(ctx, task)
	case task.Kind == api.Archive:
		return w.archive(ctx, task)
	}
	return api.Commit{}, fmt.Errorf("this binary cannot do a %q task with %d inputs", task.Kind, len(task.Inputs))
}
