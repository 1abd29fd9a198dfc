package logout

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPrintoutNeverWaitsAndLeavesRoomForTheNodesOwnLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		log, began := &writer{to: to}, time.Now()
		printout := &Printout{log: log}
		for range 100_000 {
			_, _ = io.WriteString(printout, "a line of an algorithm, ")
			_, _ = io.WriteString(printout, "in two writes\n")
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the printout waited for %v", waited)
		}
		_, _ = io.WriteString(log, "the node's line\n")
		time.AfterFunc(2*time.Second, func() {
			_, _ = io.WriteString(printout, "last words")
			_ = printout.Close()
			_ = to.Close()
		})
		text, _ := io.ReadAll(from)
		rest := strings.ReplaceAll(string(text), "a line of an algorithm, in two writes\n", "")
		want := "the node's line\n" + `{"level":"WARN","msg":"left out lines that algorithms printed","lines":86203}` + "\nlast words\n"
		if len(text) > printoutBurst+len(want) || rest != want {
			t.Errorf("the log has %d bytes, and besides the whole lines %q", len(text), rest)
		}
	})
}
