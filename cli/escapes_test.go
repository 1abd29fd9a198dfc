package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAHooksOrAnAlgorithmsTextCannotSteerTheTerminal(t *testing.T) {
	const text, shown = "Zoë says \x1b[2J\r\u009bno", "Zoë says ?[2J??no"
	var out strings.Builder
	cmd, o := &cobra.Command{}, &options{}
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	notice(cmd, "%s", text)
	if err := printRows(o, cmd, []string{text}, "TROUBLE", func(row string) []any { return []any{row} }); err != nil || o.say(cmd, nil, "%s", text) != nil {
		t.Fatal(err)
	}
	if want := shown + "\nTROUBLE\n" + shown + "\n" + shown + "\n"; out.String() != want {
		t.Errorf("the terminal gets %q", out.String())
	}
}
