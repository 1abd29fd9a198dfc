package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// leadingZeros would make pflag read a number as octal. They come with a number that is copied from a file's name.
var leadingZeros = regexp.MustCompile(`^([-+]?)0+([0-9])`)

// singleValue is the value of a flag that is not a list. It refuses a second value, which would replace the first
// unseen, and reads 010 as ten.
type singleValue struct {
	pflag.Value
	given *string
}

func (v *singleValue) Set(text string) error {
	if kind := v.Type(); strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int") {
		text = leadingZeros.ReplaceAllString(text, "$1$2")
	}
	if v.given != nil && *v.given != text {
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
			if f.Value = (&singleValue{Value: f.Value}); f.DefValue == "0s" {
				f.DefValue = "0" // or the help would give it as a default
			}
		})
	}
	for _, sub := range cmd.Commands() {
		takeSingleValues(sub)
	}
}
