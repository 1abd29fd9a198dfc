package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
)

func TestMenuCommands(t *testing.T) {
	dir := startControlAlone(t)
	reference, err := menu.Parse("reference", reco.ReferenceMenu(0, false))
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	for name, cut := range map[string]string{"mine.yaml": "mass > 70", "typo.yaml": "mas > 70"} {
		if err := os.WriteFile(name, bytes.Replace(reference.Text, []byte("mass > 60"), []byte(cut), 1), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct {
		command, says string
		fails         bool
	}{
		{"check reference", reference.Version, false},
		{"check typo.yaml", `no column "mas"`, true},
		{"check nowhere.yaml", "no such file", true},
		{"algorithms", "--dir would have no effect", true},
		{"show", "menu", true},
		{"switch typo.yaml", "typo.yaml: line ", true},
		{"switch reference", reference.Version, false},
		{"diff mine.yaml", "+ 1 of dimuons with charge == 0, dz < 1, mass > 70", false},
		{"switch mine.yaml", "in force", false},
		{"show", "mass > 70", false},
		{"diff mine.yaml", "both are version", false},
		{"switch " + reference.Version[:6], reference.Version, false},
		{"list --json", `"in_force":true`, false},
		{"show " + reference.Version + ".0", "mass > 60", false},
		{"show current", "mass > 60", false},
		{"try mine.yaml --run 0", "no run yet", true},
		{"try mine.yaml typo.yaml", "typo.yaml", true},
		{"try mine.yaml x.raw --run 1", "give one sample", true},
	} {
		var out bytes.Buffer
		root := newRootCommand()
		root.SetOut(&out)
		root.SetArgs(append(strings.Fields("menu "+step.command), "--dir", dir))
		err := root.ExecuteContext(t.Context())
		if err != nil {
			out.WriteString(err.Error())
		}
		if (err != nil) != step.fails || !strings.Contains(out.String(), step.says) {
			t.Fatalf("%s: error %v, output %q; want %q", step.command, err, out.String(), step.says)
		}
	}
}
