// Package yamlfile words the YAML library's errors for the people who write menus and scenarios.
package yamlfile

import (
	"errors"
	"fmt"

	"go.yaml.in/yaml/v4"
)

// SyntaxError makes the library's error begin with its line, if it has one.
func SyntaxError(err error) error {
	var load *yaml.LoadError
	if !errors.As(err, &load) || load.Mark.Line == 0 {
		return err
	}
	if load.ContextMsg != "" && load.ContextMark.Line != load.Mark.Line {
		return fmt.Errorf("line %d: %s, %s on line %d", load.Mark.Line, load.Message, load.ContextMsg, load.ContextMark.Line)
	}
	return fmt.Errorf("line %d: %s", load.Mark.Line, load.Message)
}
