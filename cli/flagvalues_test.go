package cli

import (
	"strings"
	"testing"
)

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	for _, test := range [][4]string{
		{"export", "run", "000010", "10"}, {"export", "run", "000", "0"}, {"transfer", "run", "09", "9"}, {"store", "index", "010", "10"}, {"export", "out", "010", "010"},
	} {
		cmd, _, err := newRootCommand().Find(test[:1])
		if err == nil {
			err = cmd.ParseFlags([]string{"--" + test[1], test[2]})
		}
		if err != nil || cmd.Flag(test[1]).Value.String() != test[3] {
			t.Errorf("%v gave %v, %v", test, cmd.Flag(test[1]).Value, err)
		}
	}
}

func TestOnlyAFlagThatChoosesDataRefusesASecondValue(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, refused := range map[string]bool{
		"export --stream high --stream low": true, "export --block 1 --block 3": true, "export --run 1 --run 2": true,
		"transfer --to file:///a --to file:///b": true, "export --format root --format parquet": true, "export --out a --out b": true,
		"export --columns a --columns b": false, "export --run 1 --run 1": false, "status --dir a --dir b": false,
	} {
		if _, err := execute(t.Context(), line); err == nil || strings.Contains(err.Error(), "takes one value") != refused {
			t.Errorf("kestrel %s: %v", line, err)
		}
	}
}
