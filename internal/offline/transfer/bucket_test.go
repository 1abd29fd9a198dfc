package transfer_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// bucket is as much of an S3 server as a transfer needs. It counts the versions of each file.
type bucket struct {
	sync.Mutex
	url      string
	files    map[string][]byte
	versions map[string]int
	cold     map[string]bool
	recalls  map[string]int // of each file; nil if the keys may not ask for that
	expires  bool           // a rule deletes the files after a day
	filter   string         // of that rule
	// stamped is nil for a server like Amazon's. Otherwise it has the files that will be deleted whatever the rules say later.
	stamped map[string]bool
	onPut   func(key string)
	spoiled string // a key whose contents are never sent in full
	// The request with the number unlucky is answered with 503.
	requests, unlucky int
}

// setKeys keeps the user's own keys out of the tests. They run in parallel, so t.Setenv cannot do it.
var setKeys = sync.OnceFunc(func() {
	_ = errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", "test"), os.Setenv("AWS_SECRET_ACCESS_KEY", "test")) // the names are valid
})

func newBucket(t *testing.T) *bucket {
	setKeys()
	b := &bucket{files: map[string][]byte{}, versions: map[string]int{}, cold: map[string]bool{}}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.url = "s3://tape?region=test&endpoint=" + server.URL
	return b
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	b.Lock()
	defer b.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/tape/")
	data, exists := b.files[key]
	refuse := func(status int, code string) { http.Error(w, "<Error><Code>"+code+"</Code></Error>", status) }
	if b.stamped == nil {
		w.Header().Set("Server", "AmazonS3")
	}
	switch b.requests++; {
	case b.requests == b.unlucky:
		refuse(http.StatusServiceUnavailable, "SlowDown")
	case r.URL.Query().Has("lifecycle") && b.expires:
		_, _ = io.WriteString(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>"+b.filter+"</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	case r.URL.Query().Has("lifecycle") && b.stamped != nil:
		refuse(http.StatusNotFound, "NoSuchLifecycleConfiguration")
	case r.URL.Query().Has("lifecycle"):
		refuse(http.StatusForbidden, "AccessDenied")
	case r.URL.Query().Has("restore") && b.recalls == nil:
		refuse(http.StatusForbidden, "AccessDenied")
	case r.URL.Query().Has("restore"):
		if b.recalls[key]++; b.recalls[key] == 1 {
			w.WriteHeader(http.StatusAccepted)
			return
		}
		b.cold[key] = false
		refuse(http.StatusConflict, "RestoreAlreadyInProgress")
	case key == "":
		var list strings.Builder
		for _, key := range slices.Sorted(maps.Keys(b.files)) {
			if strings.HasPrefix(key, r.URL.Query().Get("prefix")) {
				list.WriteString("<Contents><Key>" + key + "</Key></Contents>")
			}
		}
		_, _ = fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", &list)
	case r.Method == http.MethodPut:
		b.files[key], b.cold[key] = body, false
		if b.versions[key]++; b.stamped != nil {
			b.stamped[key] = b.expires
		}
		if b.onPut != nil {
			b.onPut(key)
		}
		w.Header().Set("x-amz-version-id", fmt.Sprint(b.versions[key]))
	case !exists:
		refuse(http.StatusNotFound, "NoSuchKey")
	case b.cold[key] && r.Method == http.MethodGet:
		refuse(http.StatusForbidden, "InvalidObjectState")
	default:
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(data)))
		w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
		if key == b.spoiled && r.Method == http.MethodGet {
			w.Header().Set("Content-Length", fmt.Sprint(len(data)))
			_, _ = w.Write(data[:len(data)/2])
			return
		}
		http.ServeContent(w, r, key, time.Time{}, bytes.NewReader(data))
	}
}

func (r rig) toBucket(b *bucket, free bool) (transfer.Result, error) {
	c := r.config(free)
	c.To, c.Control = b.url, trusting{}
	return transfer.Run(r.Context(), c)
}

// trusting stands in for control, and frees whatever it is told to.
type trusting struct{}

func (trusting) Free(context.Context, userapi.Free) (int, error) { return 0, nil }

func TestNoSingleRefusalOfAnOverloadedServerEndsATransfer(t *testing.T) {
	r, calm := newRig(t), newBucket(t)
	_, err := r.toBucket(calm, true)
	r.must(err)
	for unlucky := 1; unlucky <= calm.requests; unlucky++ {
		b := newBucket(t)
		b.unlucky = unlucky
		if got, err := r.toBucket(b, true); err != nil || got.Freed != 3 {
			t.Errorf("with a 503 for request %d: %+v, %v", unlucky, got, err)
		}
	}
}

func TestATransferResumesOnceItsFilesAreOnTape(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	for key := range b.files {
		b.cold[key] = strings.HasSuffix(key, ".seg")
	}
	if got, err := r.toBucket(b, true); err != nil || got.Resumed != 3 || got.Freed != 3 {
		t.Errorf("%+v, %v", got, err)
	}
	// Without the manifest, nothing shows that the files were ever read back.
	delete(b.files, "run-1/manifest.json")
	if got, err := r.toBucket(b, true); err != nil || got.Copied != 3 || got.Freed != 3 {
		t.Errorf("with no manifest: %+v, %v", got, err)
	}
	b.cold["run-1/manifest.json"] = true
	if _, err := r.toBucket(b, true); err == nil || !strings.Contains(err.Error(), "moved this file to tape") {
		t.Errorf("with the manifest on tape: %v", err)
	}
}

func TestAManifestThatHasNotChangedGetsNoFurtherVersion(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	before := b.versions["run-1/manifest.json"]
	if _, err := r.toBucket(b, false); err != nil || b.versions["run-1/manifest.json"] != before {
		t.Errorf("the manifest had %d versions, and now the bucket has %v: %v", before, b.versions, err)
	}
}

func TestAnOnlyCopyThatABucketKeepsBreakingOffIsALoss(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	result, err := r.toBucket(b, false)
	r.must(err)
	first := r.Block(0)
	first.Freed = &model.Freed{URL: result.URL, Segment: first.Archive.Segment}
	r.Set(first)
	b.spoiled = fmt.Sprintf("run-1/%v.seg", first.Archive.Segment)

	c := r.config(true)
	c.To, c.Control = b.url, trusting{}
	freer, err := r.newFreer([]transfer.Config{c})
	r.must(err)
	if err := freer.Free(r.Context(), []model.Block{r.Block(1)}); !errors.As(err, new(*verify.LossError)) {
		t.Errorf("freeing beside it gives %v", err)
	}
}

func TestATransferGoesOnWithItsManifestOnTape(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	b.cold["run-1/manifest.json"], b.recalls = true, map[string]int{}
	if got, err := r.toBucket(b, true); err != nil || got.Resumed != 3 || got.Freed != 3 {
		t.Errorf("%+v, %v", got, err)
	}

	b.cold["run-1/manifest.json"], b.recalls = true, map[string]int{}
	c := r.config(true)
	c.To, c.Control = b.url, trusting{}
	freer, err := r.newFreer([]transfer.Config{c})
	r.must(err)
	for try := 1; try <= 3; try++ {
		if err := freer.Free(r.Context(), []model.Block{r.Block(0)}); (err == nil) != (try == 3) {
			t.Errorf("a mover's try %d gives %v", try, err)
		}
	}
}
