package system

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/test/system/rig"
)

// releasesScript is the commands of docs/releases.md, less the installation. Before the page deploys a second release,
// the script changes the example so that its scores have the wrong sign.
func releasesScript(s rig.Scratch) string {
	page, err := os.ReadFile("../../docs/releases.md")
	if err != nil {
		s.Fatal(err)
	}
	script := `set -e; kestrel() { "$PROGRAM" "$@"; }; mkdir examples; cp -r "$KESTREL/include" .; cp -r "$KESTREL/examples/cpp" examples; ln -s "$ONNX" onnx; HOME=$PWD` + "\n"
	for i, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), 4) {
		if i == 3 {
			script += `sed -i 's/{scores/{-scores/' examples/cpp/trigger.cpp; sed -i s/dijets-1/dijets-2/ examples/cpp/menu.yaml; make -C examples/cpp` + "\n"
		}
		script += "(\n" + regexp.MustCompile("(?m)^micromamba .*").ReplaceAllString(block[1], "") + ")\n"
	}
	return script
}

func TestThePageOnReleasesHolds(t *testing.T) {
	_, unconfined := sandbox.Command(t.Context(), sandbox.Access{}, "")
	if _, err := exec.LookPath("qemu-x86_64"); testing.Short() || os.Getenv("ONNX") == "" || err != nil || unconfined != nil {
		t.Skip("it is not short, and needs QEMU, Landlock, and the page's conda environment in the variable ONNX")
	}
	t.Parallel()
	s := rig.New(t)
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	s.Env = []string{"KESTREL=" + checkout, "PROGRAM=" + program, "MAKEFLAGS=-j2", "KESTREL_DIR=" + s.Path("data")}
	defer s.UpWith(rig.Small)()
	s.Write("page.sh", releasesScript(s))
	out := s.Finish(s.StartAs("bash", "page.sh"), 0)
	for _, want := range []string{
		`Replayed [1-9]\d* events: \d+ identical, 0 different`, `dijets-1 +\w+ +in force`, `dijet, both stages: from [1-9]\d* to 0 events`,
	} {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the page's commands did not print %q", want)
		}
	}
	if sums := regexp.MustCompile(`checksum \w+`).FindAllString(out, -1); len(sums) != 2 || len(slices.Compact(sums)) != 1 {
		t.Error("the model's scores depend on the processor")
	}
	t.Log(out)
}
