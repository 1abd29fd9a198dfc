package openapi

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/invopop/jsonschema"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/userapi"
)

const module = "valmont.example/kestrel"

// schemas gathers the named schemas that the calls refer to.
type schemas struct {
	reflector jsonschema.Reflector
	byName    jsonschema.Definitions
	types     map[string]reflect.Type // by the same names
	err       error
}

func newSchemas(root string) (*schemas, error) {
	s := &schemas{byName: jsonschema.Definitions{}, types: map[string]reflect.Type{}}
	// Replies may gain keys in later versions.
	s.reflector = jsonschema.Reflector{Anonymous: true, AllowAdditionalProperties: true, Namer: s.name, Mapper: s.ownEncoding}
	var source jsonschema.Reflector
	err := source.AddGoComments("", path.Join(root, "internal"), jsonschema.WithFullComment())
	s.reflector.CommentMap = map[string]string{}
	for key, comment := range source.CommentMap {
		s.reflector.CommentMap[module+strings.TrimPrefix(key, root)] = strings.Join(strings.Fields(comment), " ")
	}
	return s, err
}

// name names a type's schema. A type from outside the API's own packages gets its package as a prefix.
func (s *schemas) name(t reflect.Type) string {
	name := t.Name()
	if pkg := path.Base(t.PkgPath()); name != "" && t.PkgPath() != "" && !slices.Contains([]string{"model", "userapi", "rpc"}, pkg) {
		name = pkg + "_" + name
	}
	if other := s.types[name]; name != "" && other != nil && other != t {
		s.err = fmt.Errorf("%v and %v would both have the schema %s", t, other, name)
	}
	s.types[name] = t
	return name
}

// ownEncoding returns the schema of a type that writes its own JSON, or nil for any other type.
func (s *schemas) ownEncoding(t reflect.Type) *jsonschema.Schema {
	switch {
	case t == reflect.TypeFor[time.Time](), t == reflect.TypeFor[json.RawMessage]():
	case t == reflect.TypeFor[parcel.Set]():
		return &jsonschema.Schema{Type: "array", Items: &jsonschema.Schema{Type: "integer"}}
	case t.Implements(reflect.TypeFor[json.Marshaler]()):
		s.err = fmt.Errorf("%v writes its own JSON, so it needs a schema in ownEncoding", t)
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return &jsonschema.Schema{Type: "string"}
	case slices.Contains([]reflect.Kind{reflect.Int, reflect.Int64, reflect.Uint32, reflect.Uint64}, t.Kind()):
		return &jsonschema.Schema{Type: "integer", Format: "int64"} // generators would otherwise take 32 bits
	}
	return nil
}

// of returns a type's schema, and adds the named schemas that it refers to.
func (s *schemas) of(t reflect.Type) *jsonschema.Schema {
	schema := s.reflector.ReflectFromType(t)
	for name, definition := range schema.Definitions {
		if s.byName[name] == nil {
			allowNulls(definition, s.types[name])
			s.byName[name] = orNull(definition, s.types[name])
		}
	}
	schema.Version, schema.Definitions = "", nil
	return schema
}

func (s *schemas) ofReply(t reflect.Type) *jsonschema.Schema { return orNull(s.of(t), t) }

// ofRequest returns the schema of a request. Most of its keys may be left out, and no other key may be given.
func (s *schemas) ofRequest(t reflect.Type) *jsonschema.Schema {
	s.of(t)
	schema := *s.byName[s.name(t)]
	schema.Title, schema.Required, schema.AdditionalProperties = t.Name()+"Request", userapi.RequiredKeys(reflect.Zero(t).Interface()), jsonschema.FalseSchema
	return &schema
}

// allowNulls marks the fields of a struct for which Go writes null when they are empty.
func allowNulls(schema *jsonschema.Schema, t reflect.Type) {
	if t.Kind() != reflect.Struct {
		return
	}
	for _, field := range reflect.VisibleFields(t) {
		key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		key = cmp.Or(key, field.Name)
		if property, found := schema.Properties.Get(key); found && !strings.Contains(options, "omit") {
			schema.Properties.Set(key, orNull(property, field.Type))
		}
	}
}

func orNull(schema *jsonschema.Schema, t reflect.Type) *jsonschema.Schema {
	if !slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, t.Kind()) {
		return schema
	}
	description := schema.Description
	schema.Description = ""
	return &jsonschema.Schema{AnyOf: []*jsonschema.Schema{schema, {Type: "null"}}, Description: description}
}
