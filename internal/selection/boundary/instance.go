package boundary

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/trigger"
)

// Instance is an algorithm together with the constants that it is set up with.
type Instance struct {
	Name      string
	Version   int
	Columns   []string
	Constants map[string]float64
	// ByBoard has, for some constants, the boards on which the constant has another value.
	ByBoard map[string]map[int]float64
	// Conditions has the SHA-256 of the payload of each condition that the algorithm reads. It is empty for a default.
	Conditions map[string]string
	Needs      []*Instance

	key Key
}

// Key is equal for two instances only if one release gives the same tables with both.
type Key = xxh3.Uint128

// NewInstance completes an instance, which must not change afterwards.
func NewInstance(i Instance) *Instance {
	text := fmt.Appendf(nil, "%q %d %q %v %v", i.Name, i.Version, i.Columns, i.Constants, i.ByBoard) // maps print in order
	text = fmt.Append(text, i.Conditions)
	for _, need := range i.Needs {
		text = fmt.Append(text, need.key)
	}
	i.key = xxh3.Hash128(text)
	return &i
}

// Key identifies the instance.
func (i *Instance) Key() Key { return i.key }

// WithNeeds lists the given instances and all that they need, once each, and each after those that it needs.
func WithNeeds(instances ...*Instance) (all []*Instance) {
	listed := map[Key]bool{}
	var add func([]*Instance)
	add = func(instances []*Instance) {
		for _, i := range instances {
			if !listed[i.key] {
				listed[i.key] = true
				add(i.Needs)
				all = append(all, i)
			}
		}
	}
	add(instances)
	return all
}

// Setup is what a Go algorithm gets, for a detector with that many boards.
func (i *Instance) Setup(boards int) trigger.Setup {
	setup := trigger.Setup{Boards: boards, Calibration: i.Constants, ByBoard: map[string][]float64{}}
	for name, values := range i.ByBoard {
		table := setup.PerBoard(name)
		for board, value := range values {
			if board < boards { // fingerprints are taken on a small detector
				table[board] = value
			}
		}
		setup.ByBoard[name] = table
	}
	return setup
}

// The file of a SetUp command is a list of records. A record has the lengths of its key and of its value, in 8 bytes each,
// and then the key and the value, each padded to a multiple of 8 bytes. Numbers are float64. These are the keys, or their
// prefixes. A program ignores a key that it does not know.
const (
	nameKey      = "algorithm"
	versionKey   = "version"
	needsKey     = "needs" // their number
	constantKey  = "constant/"
	byBoardKey   = "by_board/"
	conditionKey = "condition/"
)

var native = binary.NativeEndian

// Records makes the file of the instance's SetUp command, apart from its payloads.
func (i *Instance) Records(boards int) (file []byte) {
	add := func(key string, value []byte) {
		file = appendKey(file, key, int64(len(value)))
		file = append(append(file, value...), make([]byte, -len(value)&7)...)
	}
	addNumbers := func(key string, numbers ...float64) {
		value, _ := binary.Append(nil, native, numbers) // it fails only for other types
		add(key, value)
	}
	add(nameKey, []byte(i.Name))
	addNumbers(versionKey, float64(i.Version))
	addNumbers(needsKey, float64(len(i.Needs)))
	for name, value := range i.Constants {
		addNumbers(constantKey+name, value)
	}
	for name, table := range i.Setup(boards).ByBoard {
		addNumbers(byBoardKey+name, table...)
	}
	return file
}

// WriteCondition adds a payload to the file that Records began. copyPayload must write exactly that many bytes.
func WriteCondition(w io.Writer, name string, bytes int64, copyPayload func(io.Writer) error) error {
	if _, err := w.Write(appendKey(nil, conditionKey+name, bytes)); err != nil {
		return err
	}
	if err := copyPayload(w); err != nil {
		return err
	}
	_, err := w.Write(make([]byte, -bytes&7))
	return err
}

// appendKey appends all of a record but its value.
func appendKey(file []byte, key string, valueBytes int64) []byte {
	file = native.AppendUint64(native.AppendUint64(file, uint64(len(key))), uint64(valueBytes))
	return append(append(file, key...), make([]byte, -len(key)&7)...)
}

// ParseRecords reads what a Go algorithm needs of the file that Records made. The payloads stay in that file.
func ParseRecords(file []byte, boards int) (name string, version int, setup trigger.Setup) {
	setup = trigger.Setup{Boards: boards, Calibration: map[string]float64{}, ByBoard: map[string][]float64{}, Conditions: map[string][]byte{}}
	take := func(length uint64) (part []byte) {
		part, file = file[:length], file[(length+7)&^7:]
		return part
	}
	for len(file) > 0 {
		keyBytes, valueBytes := native.Uint64(take(8)), native.Uint64(take(8))
		key, value := string(take(keyBytes)), take(valueBytes)
		switch kind := key[:strings.Index(key, "/")+1]; {
		case key == nameKey:
			name = string(value)
		case key == versionKey:
			version = int(numbersIn(value)[0])
		case kind == constantKey:
			setup.Calibration[key[len(kind):]] = numbersIn(value)[0]
		case kind == conditionKey:
			setup.Conditions[key[len(kind):]] = slices.Clip(value)
		case kind == byBoardKey:
			setup.ByBoard[key[len(kind):]] = numbersIn(value)
		}
	}
	return name, version, setup
}

func numbersIn(value []byte) (numbers []float64) {
	for word := range slices.Chunk(value, 8) {
		numbers = append(numbers, math.Float64frombits(native.Uint64(word)))
	}
	return numbers
}
