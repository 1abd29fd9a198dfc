package system

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/test/system/rig"
)

func TestEventsAreFreedIntoALockedBucketAndNotIntoAnExpiringOne(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	port := 20000 + 8*rand.IntN(1500)
	m.StartS3(port)
	endpoint := fmt.Sprint(m.Net, "20:", port)
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(rig.S3Key, rig.S3Secret, "")})
	if err != nil {
		t.Fatal(err)
	}
	scratch := lifecycle.Rule{ID: "scratch", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: "tmp/"}, Expiration: lifecycle.Expiration{Days: 1}}
	if err := errors.Join(
		client.MakeBucket(t.Context(), "locked", minio.MakeBucketOptions{ObjectLocking: true}),
		client.SetObjectLockConfig(t.Context(), "locked", new(minio.Compliance), new(uint(1)), new(minio.Days)),
		client.SetBucketLifecycle(t.Context(), "tape", &lifecycle.Configuration{Rules: []lifecycle.Rule{scratch}}),
	); err != nil {
		t.Fatal(err)
	}
	to := func(place string) string {
		return fmt.Sprintf("transfer --site site.yaml --run 1 --follow --to s3://%s?endpoint=http://%s", place, endpoint)
	}

	first := m.Start(to("locked/2027"))
	m.Await(first, "block 0")
	m.Signal(first, syscall.SIGSTOP)
	if refusal := m.Run(to("locked/2027")+" --free", 1); !strings.Contains(refusal, fmt.Sprint("being written by process ", first.Process.Pid)) {
		t.Errorf("a second writer is refused with %q", refusal)
	}
	m.Signal(first, syscall.SIGCONT)
	m.Do("run stop --drain")
	m.Finish(first, 0)

	if refusal := m.Run(to("tape/tmp")+" --free", 1); !strings.Contains(refusal, `rule "scratch" will delete it`) {
		t.Errorf("an expiring bucket is refused with %q", refusal)
	}
	if warning := m.Run(to("tape/tmp"), 0); !strings.Contains(warning, `rule "scratch" will delete it`) {
		t.Errorf("a copy to an expiring bucket says %q", warning)
	}
	if refusal := m.Run(to("tape/2027")+" --free", 1); !strings.Contains(refusal, "delete the bucket's whole lifecycle configuration") {
		t.Errorf("a bucket whose rule may have been narrowed is refused with %q", refusal)
	}
	if b := rig.RowsOf[archive.Summary](m, "blocks")[0]; b.FreedTo != "" {
		t.Fatalf("block 0 is freed to %s", b.FreedTo)
	}
	filer := fmt.Sprint("http://", m.Net, "20:", port+1, "/buckets/tape/tmp/run-1/")
	if len(stampedFiles(t, filer)) == 0 {
		t.Error("the rule has stamped no file, so its removal tests nothing")
	}
	if err := client.SetBucketLifecycle(t.Context(), "tape", lifecycle.NewConfiguration()); err != nil {
		t.Fatal(err)
	}
	for _, place := range []string{"tape/tmp", "tape/2027", "locked/2027"} {
		if m.Run(to(place)+" --free", 0); !strings.Contains(rig.RowsOf[archive.Summary](m, "blocks")[0].FreedTo, place) {
			t.Errorf("block 0 is not freed to %s", place)
		}
	}
	if stamped := stampedFiles(t, filer); len(stamped) > 0 {
		t.Errorf("these were only copies, and the removed rule will still delete them: %v", stamped)
	}
	m.Do("replay")
}

// stampedFiles asks SeaweedFS's own interface which files of a folder have a time to live. S3 does not show that.
func stampedFiles(t *testing.T, folder string) (stamped []string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, folder+"?limit=100000", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Accept", "application/json")
	answer, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	var listing struct {
		Entries []struct {
			FullPath string
			TTL      int `json:"TtlSec"`
		}
	}
	if err := json.NewDecoder(answer.Body).Decode(&listing); err != nil || len(listing.Entries) == 0 {
		t.Fatalf("%s lists no files: %v", folder, err)
	}
	for _, e := range listing.Entries {
		if e.TTL > 0 {
			stamped = append(stamped, e.FullPath)
		}
	}
	return stamped
}
