package planner

import (
	"os"
	"strings"
)

var switches = os.Getenv("X")

func x(s string) bool { return strings.Contains(switches, s) }
