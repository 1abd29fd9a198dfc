package readout

import (
	"os/exec"
	"testing"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
)

func TestAReadoutWithAnotherNumberEndsItsFormerBoardProgram(t *testing.T) {
	p := &boardProgram{Env: node.Env{Site: &site.Site{}, Dir: t.TempDir()}}
	folder, err := p.lock()
	if err != nil {
		t.Fatal(err)
	}
	old := exec.CommandContext(t.Context(), "sh", "-c", "echo; read never")
	old.Env, old.ExtraFiles = []string{"KESTREL_READOUT=1"}, append(old.ExtraFiles, folder)
	_, _ = old.StdinPipe()
	started, _ := old.StdoutPipe()
	if err := old.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = started.Read(make([]byte, 1))
	_ = folder.Close()

	renumbered := &boardProgram{Env: node.Env{Site: &site.Site{}, Dir: t.TempDir(), FormerDir: p.Dir}}
	if renumbered.keep(t.Context(), nil, func() bool { return false }); p.locked() {
		t.Error("the old program lives on")
	}
}
