package fault

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// planOf draws a plan on a newly addressed cluster, and returns a line a fault.
func planOf(t *testing.T, text string) ([]string, error) {
	t.Helper()
	sc, err := scenario.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := NewPlan(sc, sitefile.Local(sc, t.TempDir()).Site)
	var lines []string
	for _, f := range plan {
		line := fmt.Sprint(f.At, " ", f.Do)
		for _, n := range f.Nodes {
			line += " " + n.Name()
		}
		lines = append(lines, line)
	}
	return lines, err
}

func TestDrawDependsOnTheSeedAlone(t *testing.T) {
	const steps = "steps: [{at: 8s, do: kill, role: farm, count: 2, for: 4s, every: 11s}]\n"
	first, _ := planOf(t, steps+"seed: 5")
	again, _ := planOf(t, steps+"seed: 5")
	other, _ := planOf(t, steps+"seed: 6")
	if len(first) != 2 || !strings.HasPrefix(first[1], "19s kill farm-") {
		t.Errorf("every 11s from 8s in 30s of beam: %v", first)
	}
	if !reflect.DeepEqual(first, again) || reflect.DeepEqual(first, other) {
		t.Errorf("seed 5: %v, again: %v, seed 6: %v", first, again, other)
	}
}

func TestOnlyRunningNodesAreDrawn(t *testing.T) {
	got, err := planOf(t, `
cluster: {farm: 3}
steps:
  - {at: 1s, do: kill, role: farm, rack: 0}
  - {at: 2s, do: slow, role: farm, rack: 1, factor: 2}
  - {at: 3s, do: pause, role: farm, for: 2s}
  - {at: 4s, do: kill, role: farm, count: 3, for: 1s}
  - {at: 5s, do: cut, role: farm, count: 3}
  - {at: 6s, do: kill, role: farm}
  - {at: 7s, do: wipe, role: store, rack: 2}`)
	want := []string{"1s kill farm-0", "2s slow farm-1", "3s pause farm-2", "4s kill farm-1", "5s cut farm-1 farm-2", "6s kill", "7s wipe store-2 store-5"}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestStepThatTheClusterCannotTakeIsRefused(t *testing.T) {
	for step, want := range map[string]string{
		"{do: kill, role: control, count: 4}": "the cluster has 3 control nodes",
		"{do: kill, role: store, rack: 3}":    "rack 3 has 0 store nodes",
	} {
		if _, err := planOf(t, "steps: ["+step+"]"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", step, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, dir, name, text string, at int64) {
	t.Helper()
	path := filepath.Join(dir, name)
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	_, err = file.WriteAt([]byte(text), at)
	must(t, err)
	must(t, file.Close())
}

func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(text)
		return err
	}))
	return files
}

func TestRollbackRestoresTheEarlierDisk(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "buffer/grows.open", "early", 0)
	write(t, dir, "buffer/goes.seg", "sealed", 0)
	write(t, dir, "etcd/db", "head", 0)
	write(t, dir, "etcd/db", "after a hole", 1<<20)
	write(t, dir, launch.LogName, "first", 0)
	want := contents(t, dir)
	earlier := &snapshot{dir: filepath.Join(t.TempDir(), "copy"), lengths: map[string]int64{}}
	must(t, earlier.take(dir))

	write(t, dir, "buffer/grows.open", " and late", 5)
	must(t, os.Rename(filepath.Join(dir, "buffer/grows.open"), filepath.Join(dir, "buffer/grown.seg")))
	must(t, os.Remove(filepath.Join(dir, "buffer/goes.seg")))
	write(t, dir, "etcd/db", "HEAD", 0)
	write(t, dir, "archive/new.seg", "new", 0)
	write(t, dir, launch.LogName, " second", 5)
	want[launch.LogName] = "first second"

	must(t, wipe(dir))
	if left := contents(t, dir); len(left) != 1 {
		t.Errorf("%d files survive a wipe", len(left))
	}
	must(t, earlier.restore(dir))
	if got := contents(t, dir); !reflect.DeepEqual(got, want) {
		t.Errorf("got %.40q", got)
	}
}

func TestCorruptHitsTenFilesParkedAndSaved(t *testing.T) {
	dir, intact := t.TempDir(), string(bytes.Repeat([]byte{'x'}, 300))
	for i := range 30 {
		write(t, dir, fmt.Sprintf("archive/%d.seg", i), intact, 0)
	}
	write(t, dir, "buffer/only.seg", intact, 0)
	write(t, dir, "identity", intact, 0)
	files, err := corrupt(dir, site.Store, rand.New(rand.NewPCG(1, 1)))
	must(t, err)
	hit := map[string]int{}
	for name, text := range contents(t, dir) {
		if text != intact {
			hit[filepath.Dir(name)]++
		}
	}
	if want := map[string]int{"archive": 9, "buffer": 1}; files != 10 || !reflect.DeepEqual(hit, want) {
		t.Errorf("%d files: %v", files, hit)
	}
}
