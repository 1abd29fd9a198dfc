package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// leadingZeros would make pflag read a number as octal. They come with a number that is copied from a file's name.
var leadingZeros = regexp.MustCompile(`^([-+]?)0+([0-9])`)

// choosers are the flags that choose data, or where and how it is written. Whoever repeats one means both values, whereas a setting is repeated to override it.
var choosers = []string{"run", "block", "stream", "line", "from", "to", "format", "out"}

// singleValue is the value of a flag that is not a list. It reads 010 as ten, and a chooser refuses a second value.
type singleValue struct {
	pflag.Value
	chooses bool
	given   *string
}

func (v *singleValue) Set(text string) error {
	if kind := v.Type(); strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int") {
		text = leadingZeros.ReplaceAllString(text, "$1$2")
	}
	if v.chooses && v.given != nil && *v.given != text {
		return fmt.Errorf("it takes one value, and has %q already", *v.given)
	}
	v.given = &text
	return v.Value.Set(text)
}

// takeSingleValues gives a singleValue to each such flag of a command and its subcommands.
func takeSingleValues(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			switch f.Value.(type) {
			case pflag.SliceValue, *singleValue:
				return
			}
			if f.Value = (&singleValue{Value: f.Value, chooses: slices.Contains(choosers, f.Name)}); f.DefValue == "0s" {
				f.DefValue = "0" // or the help would give it as a default
			}
		})
	}
	for _, sub := range cmd.Commands() {
		takeSingleValues(sub)
	}
}
