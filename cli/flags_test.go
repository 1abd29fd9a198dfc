package cli

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
)

// execute runs a command line, and returns all that it printed, with its error.
func execute(ctx context.Context, line string) (string, error) {
	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(strings.Fields(line))
	err := root.ExecuteContext(ctx)
	return out.String(), err
}

func TestAFlagThatWouldBeIgnoredIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	own := "boards: 4\nevent_bytes: 4000\nrate: 1000\nboard_program: none\n" +
		"readout: [127.0.0.1]\nfarm: [127.0.0.1]\nstore: [{hosts: 127.0.0.1, nodes: 3}]\ncontrol: [127.0.0.1]\n"
	if err := os.WriteFile("own.yaml", []byte(own), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, flag := range map[string]string{
		"scenario show --json": "json", "scenario random --dir d": "dir", "search s.yaml --dir d": "dir", "menu algorithms --dir d": "dir",
		"site init own.yaml --dir d": "dir", "site check own.yaml --site other.yaml": "site", "up --json": "json", "store --json": "json",
		"detector --spare 127.0.0.2": "spare", "lumi --allow masked": "allow", "menu try reference --events 5": "events",
		"menu try reference --site own.yaml": "site", "run start --site own.yaml --rate 5": "rate", "run start --site own.yaml --for 1s": "for",
		"run start --rate 0": "rate", "run start --for 0": "for", "run start --block 0s": "block", "export --parked 0": "parked",
		"audit --no-seed --sample 1": "sample", "fill --new-site": "new-site", "status --site own.yaml --dir d": "dir",
		"node absent readout-1 --lose-data": "lose-data", "fill --start-wait 1m --partial-after 2m": "partial-after",
	} {
		if _, err := execute(t.Context(), line); err == nil || !strings.HasPrefix(err.Error(), "--"+flag+" would have no effect") {
			t.Errorf("kestrel %s: %v", line, err)
		}
	}
	t.Setenv("KESTREL_SITE", "own.yaml") // a variable is meant for many commands
	for _, line := range []string{"menu algorithms", "scenario show", "site init own.yaml --site ./own.yaml"} {
		if out, err := execute(t.Context(), line); err != nil || line == "menu algorithms" && !strings.Contains(out, "columns: mass, pt") {
			t.Errorf("kestrel %s: %q, %v", line, out, err)
		}
	}
}

func TestEveryRuleOnFlagsNamesRealOnes(t *testing.T) {
	for _, rule := range idleFlagRules {
		for _, name := range rule.commands {
			cmd, rest, err := newRootCommand().Find(strings.Fields(name))
			for _, flag := range rule.flags {
				if err != nil || len(rest) > 0 || cmd.Flag(flag) == nil {
					t.Errorf("there is no `kestrel %s --%s`", name, flag)
				}
			}
		}
	}
}

func TestACommandWhoseEffectHoldsSaysSo(t *testing.T) {
	dir := startControlAlone(t)
	for _, line := range []string{
		"menu switch reference", "board mask 7", "board unmask 7", "site revoke ada", "site revoke ada --undo",
		"stage2 hold", "acknowledge stage2_held", "stage2 resume",
	} {
		for try, want := range []bool{false, true} {
			out, err := execute(t.Context(), line+" --dir "+dir)
			if err != nil || strings.HasPrefix(out, "Nothing to do") != want {
				t.Errorf("kestrel %s, try %d: %q, %v", line, try+1, out, err)
			}
		}
	}
	if out, err := execute(t.Context(), "run stop --json --dir "+dir); err != nil || !strings.Contains(out, "Nothing to do") {
		t.Errorf("run stop --json: %q, %v", out, err)
	}
	if out, err := execute(t.Context(), "board unmask 7 --json --dir "+dir); err != nil || !strings.Contains(out, "Nothing to do") || !strings.Contains(out, `"masked":[]`) {
		t.Errorf("with --json: %q, %v", out, err)
	}
	if _, err := execute(t.Context(), "board mask 9999 --dir "+dir); err == nil || errors.Is(err, rpc.ErrOutcomeUnknown) {
		t.Errorf("a plain refusal is %v", err)
	}
}
