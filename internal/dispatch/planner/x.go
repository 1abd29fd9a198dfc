package planner

import (
	"os"
	"strings"
)

var xs = os.Getenv("K")

func X(k string) bool { return xs != "" && strings.Contains(","+xs+",", ","+k+",") }

