package destination

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// setKeys hides the user's own keys, and gives the AWS files the texts that follow.
func setKeys(t *testing.T, credentials, config string) {
	home := t.TempDir()
	for _, name := range strings.Fields("ACCESS_KEY_ID ACCESS_KEY SECRET_ACCESS_KEY SECRET_KEY SESSION_TOKEN PROFILE CONFIG_FILE SHARED_CREDENTIALS_FILE") {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("HOME", home)
	must(t, errors.Join(os.Mkdir(home+"/.aws", 0o700), os.WriteFile(home+"/.aws/credentials", []byte(credentials), 0o600), os.WriteFile(home+"/.aws/config", []byte(config), 0o600)))
}

// server behaves as Amazon's does with Object Lock: it refuses a file with no checksum. It keeps its lifecycle rules
// from the user, and gives an expiry date for the files whose names begin with "expiring".
type server struct {
	sync.Mutex
	files map[string][]byte
	// onTape is the contents of the file that cannot be read until it is written again.
	onTape []byte
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.Lock()
	defer s.Unlock()
	sum, name := md5.Sum(body), filepath.Base(r.URL.Path)
	data, exists := s.files[name]
	etag := fmt.Sprintf(`"%x"`, md5.Sum(data))
	w.Header().Set("Server", "AmazonS3")
	switch match := r.Header.Get("If-Match"); {
	case r.URL.Query().Has("lifecycle"):
		w.WriteHeader(http.StatusForbidden)
	case name == "tape":
	case r.Method != http.MethodPut && !exists:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case r.Method == http.MethodGet && s.onTape != nil && bytes.Equal(data, s.onTape):
		http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
	case r.Method != http.MethodPut:
		if w.Header().Set("ETag", etag); strings.HasPrefix(name, "expiring") {
			w.Header().Set("x-amz-expiration", `expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="scratch"`)
		}
		http.ServeContent(w, r, name, time.Now(), bytes.NewReader(data))
	case r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]):
		w.WriteHeader(http.StatusBadRequest)
	case exists && r.Header.Get("If-None-Match") == "*", match != "" && match != etag:
		w.WriteHeader(http.StatusPreconditionFailed)
	default:
		s.files[name], s.onTape = body, nil
	}
}

func newBucket(t *testing.T) *bucket { return bucketOn(t, &server{files: map[string][]byte{}}) }

func bucketOn(t *testing.T, storage http.Handler) *bucket {
	setKeys(t, "[default]\naws_access_key_id = a\naws_secret_access_key = b\n", "")
	s := httptest.NewServer(storage)
	t.Cleanup(s.Close)
	d, err := Open("s3://tape/run-1?region=test&endpoint=" + s.URL)
	must(t, err)
	return d.(*bucket)
}

func TestOfWritersThatRaceOneGetsTheLock(t *testing.T) {
	for _, d := range []Destination{Folder(t.TempDir() + "/new"), newBucket(t)} {
		for range 10 {
			var racing sync.WaitGroup
			winners := make(chan Writer, 8)
			for range cap(winners) {
				racing.Go(func() {
					if w, err := d.Lock(t.Context()); err == nil {
						winners <- w
					} else if !errors.Is(err, ErrBusy) {
						t.Error(err)
					}
				})
			}
			if racing.Wait(); len(winners) != 1 {
				t.Fatalf("%s has %d writers", d.URL(), len(winners))
			}
			w := <-winners
			must(t, w.Put(t.Context(), "file", Bytes([]byte("text"))))
			w.Unlock()
		}
	}
}

func TestABucketsLockPassesOnOnlyWhenItsHolderIsGone(t *testing.T) {
	b, ctx := newBucket(t), t.Context()
	b.lease = 600 * time.Millisecond
	plant := func(h holder) {
		_, etag, err := b.readLock(ctx)
		must(t, errors.Join(err, b.writeLock(ctx, h, etag)))
	}
	first, err := b.Lock(ctx)
	must(t, err)
	elsewhere := &bucketWriter{bucket: b, self: holder{Token: "other", Machine: "other"}}
	if _, err := elsewhere.awaitVacancy(ctx); !errors.Is(err, ErrBusy) {
		t.Errorf("while the holder renews its lease, another machine gets %v", err)
	}
	first.(*bucketWriter).stop() // as if it were cut off
	first.(*bucketWriter).renewing.Wait()
	_, err = elsewhere.awaitVacancy(ctx)
	must(t, err)
	plant(elsewhere.self)
	if err := first.Put(ctx, "file", Bytes(nil)); !errors.Is(err, ErrBusy) {
		t.Errorf("a holder that was replaced writes with %v", err)
	}
	if first.Unlock(); elsewhere.Held(ctx) != nil {
		t.Error("a holder that was replaced has released its successor's lock")
	}

	ended := thisProcess()
	ended.Started--
	plant(ended)
	b.lease = time.Hour
	next, err := b.Lock(ctx)
	must(t, err)
	next.Unlock()
}

func TestAFoldersWriterClearsUpAndStopsIfTheFolderIsReplaced(t *testing.T) {
	f := Folder(t.TempDir())
	ended, _ := json.Marshal(thisProcess())
	for _, name := range []string{lockName, ".partial-12", ".archive-01-9.seg34", ".manifest.json56", ".run000001-block000002.raw78", ".partial-notes"} {
		must(t, os.WriteFile(f.path(name), ended, 0o600))
	}
	w, err := f.Lock(t.Context())
	must(t, err)
	defer w.Unlock()
	if left, _ := filepath.Glob(f.path(".*")); len(left) != 2 {
		t.Errorf("the folder has %v, and should have the lock and the user's file", left)
	}
	must(t, errors.Join(os.RemoveAll(string(f)), os.Mkdir(string(f), 0o700)))
	if err := w.Put(t.Context(), "file", Bytes(nil)); !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
}

func TestAFileWithAnExpiryDateIsNotKept(t *testing.T) {
	b := newBucket(t)
	w, err := b.Lock(t.Context())
	must(t, err)
	defer w.Unlock()
	must(t, errors.Join(w.Put(t.Context(), "lasting", Bytes([]byte("."))), w.Put(t.Context(), "expiring", Bytes([]byte("."))), b.CheckKeeps(t.Context(), "lasting")))
	if err := b.CheckKeeps(t.Context(), "lasting", "expiring"); !errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), `"scratch" will delete it on 2100-01-01`) {
		t.Error(err)
	}
}

func TestWhichLifecycleRulesDeleteAFile(t *testing.T) {
	for text, want := range map[string]bool{
		`"Status": "Enabled", "Expiration": {"Days": 9}`:                                                                true,
		`"Status": "Enabled", "Expiration": {"Date": "2100-01-01T00:00:00Z"}, "Prefix": "2027/"`:                        true,
		`"Status": "Enabled", "Expiration": {"Days": 9}, "Filter": {"And": {"Prefix": "2", "ObjectSizeLessThan": 101}}`: true,
		`"Status": "Enabled", "Expiration": {"Days": 9}, "Filter": {"ObjectSizeGreaterThan": 100}`:                      false,
		`"Status": "Enabled", "Expiration": {"Days": 9}, "Filter": {"Prefix": "tmp/"}`:                                  false,
		`"Status": "Enabled", "Expiration": {"Days": 9}, "Filter": {"Tag": {"Key": "a", "Value": "b"}}`:                 false,
		`"Status": "Enabled", "NoncurrentVersionExpiration": {"NoncurrentDays": 9}`:                                     false,
		`"Status": "Disabled", "Expiration": {"Days": 9}`:                                                               false,
	} {
		var rule lifecycle.Rule
		if must(t, json.Unmarshal([]byte("{"+text+"}"), &rule)); (rules{list: []lifecycle.Rule{rule}}.judge("2027/run-1/file", File{Bytes: 100}, true).Retention == Expires) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}

func TestKeysComeFromFilesAndNoProgramIsRun(t *testing.T) {
	ran := filepath.Join(t.TempDir(), "ran")
	for _, c := range []struct{ credentials, config, profile, key, refusal string }{
		{},
		{credentials: "\ufeff[default]\r\nAWS_ACCESS_KEY_ID=a\r\naws_secret_access_key = b # mine\r\n", config: "[default]\naws_access_key_id = c\n", key: "ab"},
		{config: "[profile tape]\ns3 =\n  max_queue_size = 9\naws_access_key_id = c\naws_secret_access_key = d\n", profile: "tape", key: "cd"},
		{config: "[default]\ncredential_process = touch " + ran, refusal: "through credential_process"},
		{credentials: "[default]\nsso_role_name = reader\n", refusal: "through sso_role_name"},
		{credentials: "[default]\naws_access_key_id = hunter2\n", refusal: "only one of"},
		{credentials: "[default]\nhunter2\n", refusal: "credentials is not made of"},
		{profile: "tape", refusal: "no such profile"},
	} {
		setKeys(t, c.credentials, c.config)
		t.Setenv("AWS_PROFILE", c.profile)
		v, err := keys{}.Retrieve()
		if text := fmt.Sprint(err); (err == nil) != (c.refusal == "") || !strings.Contains(text, c.refusal) || strings.Contains(text, "hunter2") || err == nil && v.AccessKeyID+v.SecretAccessKey != c.key {
			t.Errorf("%+v gives %+v, %v", c, v, err)
		}
	}
	if _, err := os.Stat(ran); err == nil {
		t.Error("a credential process was run")
	}
}

func TestAFaultInTheKeysIsReportedAndNothingIsSentWithoutThem(t *testing.T) {
	var requests atomic.Int64
	s := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
	defer s.Close()
	setKeys(t, "[default]\naws_access_key_id = a\n", "")
	d, err := Open("s3://tape?endpoint=" + s.URL)
	must(t, err)
	if _, err := d.Lock(t.Context()); err == nil || !strings.Contains(err.Error(), "only one of") || requests.Load() > 0 {
		t.Errorf("%v, after %d requests", err, requests.Load())
	}
}

func TestAFileIsReadBackFromTheDiskThoughItCannotLeaveTheCache(t *testing.T) {
	f := Folder(t.TempDir())
	data := bytes.Repeat([]byte("kestrel"), 300_001)
	must(t, os.WriteFile(f.path("file"), data, 0o600))
	file, err := os.Open(f.path("file"))
	must(t, err)
	defer func() { _ = file.Close() }()
	var system unix.Statfs_t
	if must(t, unix.Fstatfs(int(file.Fd()), &system)); system.Type != unix.EXT4_SUPER_MAGIC && system.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("needs a temporary folder on ext4 or XFS, whose reads from the disk are counted")
	}
	// FADV_DONTNEED leaves mapped pages alone.
	mapped, err := unix.Mmap(int(file.Fd()), 0, len(data), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	must(t, err)
	defer func() { _ = unix.Munmap(mapped) }()
	self, err := procfs.Self()
	must(t, err)
	before, _ := self.IO()
	var back bytes.Buffer
	must(t, errors.Join(f.ReadBack(t.Context(), "file", &back), f.CheckKeeps(t.Context(), "file")))
	if after, _ := self.IO(); !bytes.Equal(back.Bytes(), data) || after.ReadBytes-before.ReadBytes < uint64(len(data)) {
		t.Errorf("read %d bytes of %d, and %d from the disk", back.Len(), len(data), after.ReadBytes-before.ReadBytes)
	}
	if !errors.Is(checkUncached(zfsMagic, true), ErrUnfit) || !errors.Is(checkUncached(unix.FUSE_SUPER_MAGIC, false), ErrUnfit) {
		t.Error("a file system that may read back from memory is trusted")
	}
}
