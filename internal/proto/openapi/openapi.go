// Package openapi writes the OpenAPI description of the control API. The schemas come from the Go types of the calls, and
// their descriptions from those types' comments.
package openapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/invopop/jsonschema"

	"valmont.example/kestrel/internal/proto/rpc"
)

type object = map[string]any

// Describe returns the description of the calls that users may make. It reads the comments from the source under root.
func Describe(calls []rpc.Signature, root string) ([]byte, error) {
	schemas, err := newSchemas(root)
	if err != nil {
		return nil, err
	}
	paths := object{}
	for _, call := range calls {
		if call.Access != rpc.ForNodes {
			paths[call.Path] = object{"post": operation(call, schemas)}
		}
	}
	refusal := object{
		"description": "The call was refused. Repeat it if the code is not_ready, and repeat it at another control node if it is not_leader.",
		"content":     content(schemas.ofReply(reflect.TypeFor[rpc.Error]())),
	}
	text, err := json.MarshalIndent(object{
		"openapi": "3.1.0",
		"info":    object{"title": "Kestrel's control API", "version": "1", "description": "docs/api.md explains each call."},
		"servers": []object{{
			"url": "https://node.kestrel:{port}", "variables": object{"port": object{"default": "11301"}},
			"description": "Control's leader. Its certificate names node.kestrel, whatever its address.",
		}},
		"security": []object{{"certificate": []string{}}},
		"paths":    paths,
		"components": object{
			"schemas":         schemas.byName,
			"responses":       object{"Refusal": refusal},
			"securitySchemes": object{"certificate": object{"type": "mutualTLS", "description": "A reader's, a calibrator's or an operator's certificate from the site's authority."}},
			"parameters": object{
				"Command": header(rpc.CommandHeader, "A random text that is the same in all tries of one command, so that a repeat does no harm."),
				"User":    header(rpc.UserHeader, "The person behind the command, for the history."),
			},
		},
	}, "", "  ")
	return append(bytes.ReplaceAll(text, []byte("#/$defs/"), []byte("#/components/schemas/")), '\n'), errors.Join(err, schemas.err)
}

func operation(call rpc.Signature, schemas *schemas) object {
	done := object{"description": "The call was carried out.", "content": content(schemas.ofReply(call.Reply))}
	op := object{
		"operationId": strings.ReplaceAll(strings.TrimPrefix(call.Path, "/v1/"), "/", "_"),
		"tags":        []string{"readers"},
		"requestBody": object{"content": content(schemas.ofRequest(call.Request))},
		"responses":   object{"200": done, "default": reference("responses", "Refusal")},
	}
	if call.Access.IsCommand() {
		op["tags"], op["parameters"] = []string{"operators"}, []object{reference("parameters", "Command"), reference("parameters", "User")}
		done["headers"] = object{rpc.UnchangedHeader: object{"description": "Present if the command's effect held already.", "schema": object{"type": "string"}}}
	}
	if call.Access == rpc.ForCalibrators {
		op["tags"] = []string{"operators", "calibrators"}
	}
	return op
}

func content(schema *jsonschema.Schema) object {
	return object{"application/json": object{"schema": schema}}
}

func header(name, description string) object {
	return object{"name": name, "in": "header", "description": description, "schema": object{"type": "string"}}
}

func reference(kind, name string) object {
	return object{"$ref": fmt.Sprintf("#/components/%s/%s", kind, name)}
}
