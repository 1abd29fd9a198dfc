package cli

import (
	"fmt"
	"math"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// repairPatience is how long a command waits for a repair that makes no progress. It outlasts the time in which control
// gives up on a store, and checks the others.
const repairPatience = 50 * time.Second

// repairWait ends a command's wait for repair once that has stopped advancing.
type repairWait struct {
	left  int
	moved time.Time
}

func newRepairWait() *repairWait { return &repairWait{left: math.MaxInt} }

// stuck takes the amount of work that is left, and reports whether that has long failed to fall.
func (w *repairWait) stuck(left int, now time.Time) bool {
	if left < w.left || pace.SuspendedSince(w.moved) {
		w.moved = now
	}
	w.left = left
	return now.Sub(w.moved) > repairPatience
}

// repairObstacle says what keeps repair from going on.
func repairObstacle(status model.Status) string {
	var unfit []string
	for _, n := range status.Nodes {
		if n.Role == site.Store && n.Standing == model.Present && (!n.Alive || !n.Ready) {
			unfit = append(unfit, n.Name)
		}
	}
	switch {
	case len(status.Backlog.Awaited) > 0:
		return "last copies may be on " + strings.Join(status.Backlog.Awaited, ", ")
	case status.Storage.Unreachable > 0:
		return fmt.Sprintf("%d segments have no intact copy on a store that answers", status.Storage.Unreachable)
	case len(unfit) > 0:
		return "no copy can be made on " + strings.Join(unfit, ", ")
	case status.Storage.UnderReplicated > 0:
		return fmt.Sprintf("no second rack takes the copies; the buffer is %.0f%% full, and under beam its room is kept for the beam", 100*status.Buffer.Fill)
	case status.Storage.Unchecked > 0:
		return "control cannot check what the stores hold; see `kestrel status`"
	}
	return "what is left is damaged, or is kept since nothing replaces it; `kestrel history` names it"
}

// retireObstacle says why a retired store that runs does not count as empty.
func retireObstacle(status model.Status, store model.NodeStatus) error {
	if !store.Ready && status.Storage.KnownShort() == 0 {
		return fmt.Errorf("the disk of %s is out of order, so it cannot show that it is empty. Mend it, or write it off with `kestrel node absent %[1]s`, "+
			"which is refused if that could lose data", store.Name)
	}
	return fmt.Errorf("%s must stay on, since its data is not moving: %s. It stays retired, and this command can be given again", store.Name, repairObstacle(status))
}
