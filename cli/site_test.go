package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/site"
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

func TestAFlagOutranksBothVariables(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, port := range map[string]string{"site.yaml": "21000", "other.yaml": "22000"} {
		text := "dir: own\nreadout: [127.0.0.1]\nfarm: [127.0.0.1]\nstore: [{hosts: 127.0.0.1, nodes: 2}]\ncontrol: [{hosts: 127.0.0.1, port: " + port + "}]\n"
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct{ dirVariable, siteVariable, args, port, dir string }{
		{"", "other.yaml", "", "22000", "own"},
		{"", "other.yaml", "--dir .", "21000", "own"},
		{"elsewhere", "", "--site other.yaml", "22000", "own"},
		{"", "", "--site other.yaml --dir elsewhere", "22000", "elsewhere"},
	} {
		t.Setenv("KESTREL_DIR", c.dirVariable)
		t.Setenv("KESTREL_SITE", c.siteVariable)
		var got string
		commands = append(commands, func(o *options) *cobra.Command {
			return &cobra.Command{Use: "where", RunE: func(*cobra.Command, []string) error {
				s, err := o.loadSite()
				if err == nil {
					got = fmt.Sprint(s.Of(site.Control)[0].Port, " ", filepath.Base(s.Dir))
				}
				return err
			}}
		})
		root := newRootCommand()
		commands = commands[:len(commands)-1]
		root.SetArgs(strings.Fields("where " + c.args))
		if err := root.ExecuteContext(t.Context()); err != nil || got != c.port+" "+c.dir {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}
