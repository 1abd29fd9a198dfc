package cli

import (
	"io"
	"testing"
)

func TestAMistypedSubcommandFails(t *testing.T) {
	for _, group := range newRootCommand().Commands() {
		if !group.HasSubCommands() {
			continue
		}
		root := newRootCommand()
		root.SetArgs([]string{group.Name(), "mistyped"})
		root.SetOut(io.Discard)
		if root.Execute() == nil {
			t.Errorf("`kestrel %s mistyped` succeeds", group.Name())
		}
	}
}
