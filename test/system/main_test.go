// Package system tests Kestrel as its users run it: as real processes, through the command line.
// Each file's name begins with its subject. Package rig starts the processes.
package system

import (
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
