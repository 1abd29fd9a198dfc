package menu_test

import (
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func assemble(t *testing.T, old, new string) ([]byte, error) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"menu.yaml": "name: all\ninclude: [a.yaml, b.yaml]\n",
		"a.yaml": `owner: "Ada: #1"
streams: {physics: &x {priority: protected}}
define: {high: "filter(toy_particles, pt > 10)"}
lines:
  - {name: one, stream: physics, stage1: &y [count(high) > 0]}
  - {name: two, stream: [physics, extra], stage1: *y, owner: Bo}`,
		"b.yaml": `streams: {extra: &y {priority: low}, more: *y}
lines:
  - {name: three, stream: more, stage1: [count(high) > 1]}`,
	} {
		if err := os.WriteFile(name, []byte(strings.Replace(text, old, new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	m, err := menu.Chooser{}.ReadFile("menu.yaml")
	if err != nil {
		return nil, err
	}
	return m.Text, nil
}

func TestFilesMakeOneDocument(t *testing.T) {
	text, err := assemble(t, "", "")
	if err != nil {
		t.Fatal(err)
	}
	m := menutest.Parse(t, string(text))
	if l := m.Lines; len(l) != 3 || l[0].Owner != "Ada: #1" || l[1].Owner != "Bo" || l[2].Owner != "" || len(l[1].Streams) != 2 || l[1].Stage1[0].String() != l[0].Stage1[0].String() {
		t.Errorf("got %+v from\n%s", l, text)
	}
	if off, err := m.WithOff(menutest.Soft); err != nil || off.LinePrescale(1, 0) != 0 || off.LinePrescale(0, 0) != 1 {
		t.Errorf("switching a line off gave %v", err)
	}
}

func TestErrorsNameTheGroupsFile(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"high) > 1", "hihg) > 1", `b.yaml: line 3: "count(hihg) > 1": this binary has no algorithm "hihg"`},
		{"pt > 10", "pt >", "a.yaml: line 3: definition high: unexpected"},
		{"{high:", "{toy_sum:", "a.yaml: line 3: toy_sum is the name of an algorithm"},
		{"name: three", "name: one", `b.yaml: line 3: two trigger lines are named "one"; the other is on a.yaml: line 5`},
		{"more: *y", "physics: *y", `b.yaml: line 1: "physics" is already given on a.yaml: line 2`},
		{"streams: {extra", "calibration: {extra", `b.yaml: line 1: unknown key "calibration"`},
		{"stream: more,", "stream: [more,", "b.yaml: line 3: "},
		{"b.yaml", "c.yaml", "menu.yaml: line 2: open c.yaml"},
		{"b.yaml", "a.yaml", "menu.yaml: line 2: a.yaml is included twice"},
	} {
		if _, err := assemble(t, c.old, c.new); err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.new, err, c.want)
		}
	}
}
