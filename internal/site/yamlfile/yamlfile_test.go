package yamlfile

import (
	"fmt"
	"strings"
	"testing"
)

type step struct {
	At    int    `yaml:"at"`
	Count int    `yaml:"count"`
	Do    string `yaml:"do"`
}

func decode(text string) (steps []step, err error) {
	document, err := Document([]byte(text))
	if err == nil {
		err = Lines{}.Decode(document.Content[0], "", &steps)
	}
	return steps, err
}

func TestOwnKeysOutrankMergedOnesAndEarlierMergesLater(t *testing.T) {
	steps, err := decode("- &a {at: 1, do: kill}\n- &b {<<: *a, at: 2, count: 2}\n- {<<: [*a, *b], do: !!str cut}")
	if got := fmt.Sprint(steps); err != nil || got != "[{1 0 kill} {2 2 kill} {1 2 cut}]" {
		t.Errorf("got %s: %v", got, err)
	}
}

// Each of these once took minutes, or all memory, or lost a part of a value.
func TestRefusals(t *testing.T) {
	var keys, doubling strings.Builder
	for i := range 200_000 {
		fmt.Fprintf(&keys, "  k%d: 1\n", i)
	}
	doubling.WriteString("- &m0 {at: 1}\n")
	for i := range 100 {
		fmt.Fprintf(&doubling, "- &m%d {<<: [*m%d, *m%[2]d]}\n", i+1, i)
	}
	for text, want := range map[string]string{
		"-\n" + keys.String(): "line 2: [0].k0: unknown key",
		"- &s {do: " + strings.Repeat("x", 1000) + "}\n" + strings.Repeat("- *s\n", 5000): "with its aliases written out",
		doubling.String():                        "with its aliases written out",
		"- &s {<<: *s}":                          "with its aliases written out",
		"- at: " + strings.Repeat("1", 3<<20):    "too long for a number",
		"- {at: 1, at: 2}":                       `"at" already defined at line 1`,
		strings.Repeat("- {}\n", 70_000):         "at most 65536 items",
		"[" + strings.Repeat("[],", 1<<20) + "]": "brackets and commas",
		"- <<: 1":                                "merges only maps",
		"- do: ! kill":                           "line 1: YAML takes the leading `!` for a tag",
		"- do: !not kill":                        "leading `!not` for a tag",
		"- do: && kill":                          "leading `&&` for an anchor",
	} {
		if _, err := decode(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gives %.200v, want %q", text, err, want)
		}
	}
}
