package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// askStub gives a command to a control whose replies come from a function.
func askStub(t *testing.T, command string, reply func(w http.ResponseWriter, path string) any) (said string, err error) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sc, dir := scenario.Default(), t.TempDir()
	sc.Cluster.Control = 1
	s := sitefile.Local(sc, dir)
	must(credentials.Create(s.Credentials))
	must(s.Save(filepath.Join(dir, site.FileName)))
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(err)
	listener, err := link.ListenTLS(s.Of(site.Control)[0].TLSAddr(), creds.ServerTLS())
	must(err)
	control := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(reply(w, r.URL.Path))
	})}
	go func() { _ = control.Serve(listener) }()
	defer func() { _ = control.Close() }()

	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs(append(strings.Fields(command), "--dir", dir))
	err = root.ExecuteContext(t.Context())
	return out.String(), err
}
