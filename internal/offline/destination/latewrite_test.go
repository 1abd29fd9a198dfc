package destination

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAWriteOfTheManifestThatLandsLateIsRefused(t *testing.T) {
	setKeys(t, "[default]\naws_access_key_id = a\naws_secret_access_key = b\n", "")
	storage, seen := &server{files: map[string][]byte{}}, make(chan *http.Request, 8)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ManifestName) {
			body, _ := io.ReadAll(r.Body)
			late := r.Clone(t.Context())
			r.Body, late.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			seen <- late
		}
		storage.ServeHTTP(w, r)
	}))
	defer gateway.Close()
	d, err := Open("s3://tape/run-1?region=test&endpoint=" + gateway.URL)
	must(t, err)
	w, err := d.Lock(t.Context())
	must(t, err)
	defer w.Unlock()
	for _, text := range []string{"first", "second", "last"} {
		must(t, w.Put(t.Context(), ManifestName, Bytes([]byte(text))))
	}
	for range 2 {
		storage.ServeHTTP(httptest.NewRecorder(), <-seen)
		var got strings.Builder
		if must(t, d.ReadBack(t.Context(), ManifestName, &got)); got.String() != "last" {
			t.Errorf("the manifest is the %s", &got)
		}
	}
}
