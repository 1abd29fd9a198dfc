package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestSiteSetUp(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		args, want string
		fails      bool
	}{
		{"site init site.yaml", "put your hosts in it", false},
		{"site check site.yaml", "run `kestrel site init`", true},
		{"site init site.yaml", "the credentials are in", false},
		{"site check site.yaml --nodes", "240-479", false},
		{"site user ada --site site.yaml", "ada may act as reader", false},
		{"site check --dir kestrel-ada", "control room: http://127.0.0.1:11303/", false},
		{"site user ada --site site.yaml --operator", "kestrel-ada is not empty", true},
		{"site user eve --dir kestrel-ada --operator", "needs the authority's key", true},
		{"site user ../eve --site site.yaml", "cannot be a user's name", true},
	} {
		var out bytes.Buffer
		root := newRootCommand()
		root.SetOut(&out)
		root.SetArgs(strings.Fields(step.args))
		err := root.ExecuteContext(t.Context())
		if err != nil {
			out.WriteString(err.Error())
		}
		if (err != nil) != step.fails || !strings.Contains(out.String(), step.want) {
			t.Fatalf("kestrel %s: error %v, output %q; want %q", step.args, err, &out, step.want)
		}
	}
	if left, _ := os.ReadDir("."); len(left) != 3 {
		t.Errorf("refused commands left files behind: %v", left)
	}
}
