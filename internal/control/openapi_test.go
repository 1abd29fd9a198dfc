package control

import (
	"bytes"
	"flag"
	"os"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"valmont.example/kestrel/internal/proto/openapi"
)

var update = flag.Bool("update", false, "write docs/openapi.json afresh")

func TestTheOpenAPIDescriptionIsCurrent(t *testing.T) {
	const file = "../../docs/openapi.json"
	var s server
	s.routes()
	want, err := openapi.Describe(s.calls, "../..")
	if err == nil && *update {
		err = os.WriteFile(file, want, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(file); err != nil || !bytes.Equal(got, want) {
		t.Errorf("docs/openapi.json is out of date (%v); run: go test ./internal/control -run OpenAPI -update", err)
	}
	description, err := openapi3.NewLoader().LoadFromData(want)
	if err == nil {
		err = description.Validate(t.Context())
	}
	if err != nil {
		t.Error(err)
	}
}
