package parts

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugABoardInHexadecimalIsRefused(t *testing.T) {
	_, err := Names(nil).Parse("0x0b")
	openbug.Expect(t, err != nil, "no list of boards takes a number in hexadecimal")
}
