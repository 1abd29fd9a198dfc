package yamlfile

import (
	"cmp"
	"slices"
)

// Checker keeps the first failure, so that checks read as a list of rules.
type Checker struct {
	Lines Lines
	Err   error
}

// Require blames the key unless ok.
func (c *Checker) Require(ok bool, key, format string, args ...any) {
	if !ok && c.Err == nil {
		c.Err = c.Lines.Errorf(key, format, args...)
	}
}

// Within requires a value to lie in a range. It refuses NaN.
func Within[T cmp.Ordered](c *Checker, key string, value, low, high T) {
	c.Require(value >= low && value <= high, key, "%v is not between %v and %v", value, low, high)
}

// OneOf requires a value to be among the choices.
func OneOf[T ~string](c *Checker, key string, value T, choices ...T) {
	c.Require(slices.Contains(choices, value), key, "%q is not one of %v", value, choices)
}
