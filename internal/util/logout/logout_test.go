package logout

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		if _, _ = io.WriteString(&writer{to: &log}, "last words\n"); log.String() != "last words\n" {
			t.Errorf("the log has %q", &log)
		}
	})
}

func TestALogThatHangsHoldsUpNobodyAndSaysWhatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 2 * mostBytes / 1024
		from, to := io.Pipe()
		w, line, began := &writer{to: to}, strings.Repeat("x", 1023)+"\n", time.Now()
		for range lines {
			_, _ = io.WriteString(w, line)
		}
		if waited := time.Since(began); waited > patience {
			t.Errorf("the writers waited for %v", waited)
		}
		time.AfterFunc(time.Second, func() { _ = to.Close() })
		log, _ := io.ReadAll(from)
		if rest, kept := strings.CutPrefix(string(log), strings.Repeat(line, lines/2+1)); !kept || !strings.HasSuffix(rest, `"lines":1023}`+"\n") {
			t.Errorf("the log has %d bytes, and ends in %q", len(log), log[max(len(log)-100, 0):])
		}
	})
}
