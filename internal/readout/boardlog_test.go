package readout

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/node"
)

func TestABoardProgramsLogIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &boardProgram{Env: node.Env{Dir: t.TempDir(), Log: slog.Default()}}
		path := filepath.Join(p.Dir, boardLogName)
		log, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o640)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = log.Close() }()
		go p.boundLog(t.Context())
		for _, text := range [][]byte{make([]byte, boardLogBytes), []byte("older words"), []byte("last words")} {
			if _, err := log.Write(text); err != nil {
				t.Fatal(err)
			}
			time.Sleep(boardLogCheck)
			synctest.Wait()
		}
		current, _ := os.ReadFile(path)
		older, _ := os.ReadFile(path + ".1")
		if string(current) != "last words" || len(older) != boardLogBytes || !bytes.HasSuffix(older, []byte("older words")) {
			t.Errorf("the log has %d bytes, and the older log %d", len(current), len(older))
		}
		if words := lastWords(log, 1000); words != "last words" {
			t.Errorf("the last words are %q", words)
		}
	})
}
