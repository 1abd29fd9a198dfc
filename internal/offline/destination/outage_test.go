package destination

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// behind returns a bucket with one file, whose answers pass through a gateway.
func behind(t *testing.T, gateway func(w http.ResponseWriter, answer *httptest.ResponseRecorder)) Destination {
	setKeys(t, "[default]\naws_access_key_id = a\naws_secret_access_key = b\n", "")
	storage := &server{files: map[string][]byte{"file": []byte("contents")}}
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		storage.ServeHTTP(answer, r)
		gateway(w, answer)
	}))
	t.Cleanup(s.Close)
	d, err := Open("s3://tape/run-1?region=test&endpoint=" + s.URL)
	must(t, err)
	return d
}

func TestAGatewaysOwn404IsNoLoss(t *testing.T) {
	d := behind(t, func(w http.ResponseWriter, _ *httptest.ResponseRecorder) { http.NotFound(w, nil) })
	_, err := d.Size(t.Context(), "file")
	for _, err := range []error{err, d.ReadBack(t.Context(), "file", io.Discard), d.CheckKeeps(t.Context())} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v", err)
		}
	}
}

func TestOnlyItsStatedSizeShowsThatAFileIsShort(t *testing.T) {
	d := behind(t, func(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Next(answer.Body.Len() / 2))
	})
	f := file{t.Context(), d, "file"}
	if _, err := f.ReadAt(make([]byte, 8), 0); !errors.Is(err, ErrUnanswered) {
		t.Errorf("a cut connection gives %v", err)
	}
	if _, err := f.ReadAt(make([]byte, 9), 0); err == nil || !strings.Contains(err.Error(), "is cut short") {
		t.Errorf("a short file gives %v", err)
	}
}
