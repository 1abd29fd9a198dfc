package yamlfile

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is a size, written as a plain number or with a unit: 512MiB, 4 GB.
type Bytes int64

// String gives the size exactly, in the largest binary unit that divides it.
func (b Bytes) String() string {
	n, unit := int64(b), "B"
	for _, next := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if n == 0 || n%1024 != 0 {
			break
		}
		n, unit = n/1024, next
	}
	return strconv.FormatInt(n, 10) + unit
}

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. A comma is refused, since
// 1,5GiB and 1,500MiB mean different things to different people.
func (b *Bytes) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GiB", text)
	}
	*b = Bytes(n)
	return nil
}
