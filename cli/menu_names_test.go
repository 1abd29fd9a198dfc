package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestControlRefusesNamesThatClashInAnExport(t *testing.T) {
	dir := startControlAlone(t)
	file := filepath.Join(dir, "clash.yaml")
	text := "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: mu-1, stream: s, sample: 2}, {name: mu_1, stream: s, sample: 3}]\n"
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"menu switch", "run start --menu"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(append(strings.Fields(command), file, "--dir", dir))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "the column line_mu_1") {
			t.Errorf("%s gives %v", command, err)
		}
	}
}
