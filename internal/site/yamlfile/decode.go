package yamlfile

import (
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// Lines maps each key that a file gives, such as "steps[2].count", to its
// line. The YAML library's own decoding keeps no positions for later checks.
type Lines map[string]int

// Errorf blames a key, on its own line or else on that of the nearest map
// around it that the file gives.
func (l Lines) Errorf(key, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	if key != "" {
		message = key + ": " + message
	}
	for at := key; ; at = at[:max(0, strings.LastIndexAny(at, ".["))] {
		if line, ok := l[at]; ok && (at != "" || key == "") {
			return fmt.Errorf("line %d: %s", line, message)
		}
		if at == "" {
			return fmt.Errorf("%s", message)
		}
	}
}

// Short is a map or a list that may also be written as one value.
type Short interface{ SetShort(text string) error }

// Defaulted is an item of a list whose defaults are not zero.
type Defaulted interface{ SetDefaults() }

// Decode stores node in what target points to, leaving alone what node omits.
// Keys are the fields' yaml tags, and a yaml.Node takes anything as it is.
func (l Lines) Decode(node *yaml.Node, key string, target any) error {
	if _, known := l[key]; !known {
		l[key] = node.Line
	}
	node = resolve(node)
	value := reflect.ValueOf(target).Elem()
	if whole, ok := target.(*yaml.Node); ok {
		*whole = *node
		return nil
	}
	if short, ok := target.(Short); ok && node.Kind == yaml.ScalarNode && !isNull(node) {
		if err := short.SetShort(strings.TrimSpace(node.Value)); err != nil {
			return l.Errorf(key, "%v", err)
		}
		return nil
	}
	switch kind := value.Kind(); {
	case isNull(node) && (kind == reflect.Struct || kind == reflect.Slice || kind == reflect.Map):
		return nil
	case kind == reflect.Struct:
		return l.decodeMap(node, key, value)
	case kind == reflect.Map:
		return l.decodeNamed(node, key, value)
	case kind == reflect.Slice:
		return l.decodeList(node, key, value)
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		return l.Decode(node, key, value.Interface())
	case isNull(node):
		return l.Errorf(key, "has no value; leave the key out to get its default")
	case node.Kind != yaml.ScalarNode:
		return l.Errorf(key, "takes one value, not a list or a map")
	}
	if err := decodeScalar(node, target); err != nil {
		return l.Errorf(key, "%v", err)
	}
	return nil
}

func (l Lines) decodeMap(node *yaml.Node, key string, value reflect.Value) error {
	var names []string
	var fields [][]int
	for _, field := range reflect.VisibleFields(value.Type()) {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name != "-" {
			names, fields = append(names, name), append(fields, field.Index)
		}
	}
	known := strings.Join(names, ", ")
	if node.Kind != yaml.MappingNode {
		return l.Errorf(key, "expected `key: value` pairs, with keys from: %s", known)
	}
	pairs, err := pairsOf(node)
	if err != nil {
		return err
	}
	given := make([]bool, len(names))
	for pair := range slices.Chunk(pairs, 2) {
		path, field := strings.TrimPrefix(key+"."+pair[0].Value, "."), slices.Index(names, pair[0].Value)
		if field >= 0 && given[field] {
			continue
		}
		if l[path] = pair[0].Line; field < 0 {
			return l.Errorf(path, "unknown key; the keys here are: %s", known)
		}
		given[field] = true
		if err := l.Decode(pair[1], path, value.FieldByIndex(fields[field]).Addr().Interface()); err != nil {
			return err
		}
	}
	return nil
}

// decodeNamed reads a map whose keys the file chooses.
func (l Lines) decodeNamed(node *yaml.Node, key string, value reflect.Value) error {
	if node.Kind != yaml.MappingNode {
		return l.Errorf(key, "expected `name: value` pairs")
	}
	pairs, err := pairsOf(node)
	if err != nil {
		return err
	}
	value.SetZero()
	for pair := range slices.Chunk(pairs, 2) {
		name, element := reflect.ValueOf(pair[0].Value), reflect.New(value.Type().Elem())
		if value.IsNil() {
			value.Set(reflect.MakeMap(value.Type()))
		} else if value.MapIndex(name).IsValid() {
			continue
		}
		if err := l.Decode(pair[1], key+"."+pair[0].Value, element.Interface()); err != nil {
			return err
		}
		value.SetMapIndex(name, element.Elem())
	}
	return nil
}

// pairsOf lists a map's keys and values alternately, followed by those that `<<` merges into the map. If a key appears
// twice, its first value counts. The library's own decoding takes time that is quadratic in the number of keys.
func pairsOf(mapping *yaml.Node) (pairs []*yaml.Node, err error) {
	var merged []*yaml.Node
	seen := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := pair[0], resolve(pair[1])
		if key.Kind != yaml.ScalarNode {
			return nil, fmt.Errorf("line %d: a key must be a plain name", key.Line)
		} else if line, twice := seen[key.Value]; twice {
			return nil, fmt.Errorf("line %d: mapping key %q already defined at line %d", key.Line, key.Value, line)
		}
		switch seen[key.Value] = key.Line; {
		case key.Value != "<<":
			pairs = append(pairs, pair...)
		case value.Kind == yaml.SequenceNode:
			merged = value.Content
		default:
			merged = []*yaml.Node{value}
		}
	}
	for _, from := range merged {
		if from = resolve(from); from.Kind != yaml.MappingNode {
			return nil, fmt.Errorf("line %d: `<<` merges only maps", seen["<<"])
		}
		more, err := pairsOf(from)
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, more...)
	}
	return pairs, nil
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// maxItems is enough for a list of boards, or of a site's nodes.
const maxItems = 1 << 16

func (l Lines) decodeList(node *yaml.Node, key string, value reflect.Value) error {
	if node.Kind != yaml.SequenceNode {
		return l.Errorf(key, "expected a list, with each item on a line that begins with `- `")
	}
	if len(node.Content) > maxItems {
		return l.Errorf(key, "a list may have at most %d items", maxItems)
	}
	value.SetZero()
	for i, item := range node.Content {
		element := reflect.New(value.Type().Elem())
		if defaulted, ok := element.Interface().(Defaulted); ok {
			defaulted.SetDefaults()
		}
		if err := l.Decode(item, fmt.Sprintf("%s[%d]", key, i), element.Interface()); err != nil {
			return err
		}
		value.Set(reflect.Append(value, element.Elem()))
	}
	return nil
}

const maxNumberBytes = 100

// decodeScalar goes by the text, so quotes make no difference and a leading
// zero does not mean octal.
func decodeScalar(node *yaml.Node, target any) (err error) {
	text := strings.TrimSpace(node.Value)
	// Some of the parsers below take quadratic time in the digits.
	if len(text) > maxNumberBytes && reflect.TypeOf(target).Elem().Kind() != reflect.String {
		return fmt.Errorf("%.20q... is too long for a number", text)
	}
	switch target := target.(type) {
	case *Bytes:
		return target.UnmarshalText([]byte(text))
	case *time.Duration:
		if *target, err = time.ParseDuration(strings.ReplaceAll(text, " ", "")); err != nil {
			return fmt.Errorf("%q is not a time such as 500ms, 30s or 2m", text)
		}
	case *float64:
		if *target, err = strconv.ParseFloat(strings.ReplaceAll(Plain(text), "_", ""), 64); err != nil {
			return fmt.Errorf("%q is not a number such as 20000 or 0.05", text)
		}
	case *int:
		n, err := wholeNumber(text, 31)
		*target = int(n)
		return err
	case *uint64:
		*target, err = wholeNumber(text, 64)
		return err
	case *bool:
		if (&yaml.Node{Kind: yaml.ScalarNode, Value: text}).Decode(target) != nil {
			return fmt.Errorf("%q is neither true nor false", text)
		}
	default:
		reflect.ValueOf(target).Elem().SetString(text)
	}
	return nil
}

// wholeNumber also accepts forms such as 1.2e5, 120_000 and 0xff.
func wholeNumber(text string, bits int) (uint64, error) {
	if f, _, err := big.ParseFloat(strings.ReplaceAll(Plain(text), "_", ""), 10, 128, big.ToZero); err == nil && f.IsInt() && f.Sign() >= 0 {
		if f.MantExp(nil) > bits {
			return 0, fmt.Errorf("%s is too large", text)
		}
		n, _ := f.Uint64()
		return n, nil
	}
	return 0, fmt.Errorf("%q is not a whole number of 0 or more", text)
}
