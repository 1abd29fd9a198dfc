package model

// Nodes pass orders on to each other, and readouts store them. During an upgrade the orders may have fields that a node
// does not know. If it dropped those, a newer node could get the same version of the orders without them, and would never
// ask again. So orders keep the text that they came as.

import (
	"bytes"
	"encoding/json"
	"strconv"
	"sync/atomic"
)

// firstRollingProtocol is the Protocol of all programs that have site versions. A readout may have stored older orders,
// whose unknown fields have been dropped on purpose.
const firstRollingProtocol = 5

// UnmarshalJSON reads the orders, and keeps their text if it has anything that the fields do not.
func (o *Orders) UnmarshalJSON(text []byte) error {
	version, rest, splits := splitVersion(text)
	if last := lastRead.Load(); splits && last != nil && last.rest == string(rest) {
		*o = last.orders
		o.Version = version
		return nil
	}
	err := o.decode(text)
	if err == nil && splits && o.whole == "" && len(text) >= largeOrdersBytes {
		lastRead.Store(&readOrders{string(rest), *o})
	}
	return err
}

// largeOrdersBytes is the size from which reading orders takes a node about a millisecond.
const largeOrdersBytes = 8 << 10

// lastRead is the last large orders that this process has read. A new leader of control gives the same orders under a new
// version, and every readout gets them twice, from control and from the dispatcher. Reading them each time took 480
// readouts long enough to hold up the beam (journal/riding-through-faults.md).
var lastRead atomic.Pointer[readOrders]

// readOrders is some orders, and their text after the version.
type readOrders struct {
	rest   string
	orders Orders
}

// splitVersion splits the text of orders after their version, if that comes first, as it does in Text.
func splitVersion(text []byte) (version uint64, rest []byte, ok bool) {
	rest, begins := bytes.CutPrefix(text, []byte(`{"version":`))
	digits, rest, _ := bytes.Cut(rest, []byte(","))
	version, err := strconv.ParseUint(string(digits), 10, 64)
	return version, rest, begins && err == nil
}

func (o *Orders) decode(text []byte) error {
	type fields Orders // which lacks this method
	*o = Orders{}
	if err := json.Unmarshal(text, (*fields)(o)); err != nil || o.Protocol < firstRollingProtocol {
		return err
	}
	understood := o.Text()
	if bytes.Equal(understood, text) {
		return nil
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, text); err != nil {
		return err
	}
	if !bytes.Equal(understood, compact.Bytes()) && hasMore(parse(text), parse(understood)) {
		o.whole = compact.String()
	}
	return nil
}

// Text returns the orders as JSON, with any fields that this program does not know. Use it to pass them on or store them.
func (o *Orders) Text() json.RawMessage {
	if o.whole != "" {
		return json.RawMessage(o.whole)
	}
	text, _ := json.Marshal(o) // orders are plain data
	return text
}

func parse(text []byte) (value any) {
	_ = json.Unmarshal(text, &value) // the text is known to be JSON
	return value
}

// hasMore reports whether a JSON value has a key, at any depth, that another lacks.
func hasMore(value, other any) bool {
	switch value := value.(type) {
	case map[string]any:
		others, _ := other.(map[string]any)
		for key, inner := range value {
			if counterpart, has := others[key]; !has || hasMore(inner, counterpart) {
				return true
			}
		}
	case []any:
		others, _ := other.([]any)
		for i, inner := range value {
			if i >= len(others) || hasMore(inner, others[i]) {
				return true
			}
		}
	}
	return false
}
