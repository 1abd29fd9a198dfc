package system

import (
	"errors"
	"fmt"
	"math/rand/v2"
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
	if b := rig.RowsOf[archive.Summary](m, "blocks")[0]; b.FreedTo != "" {
		t.Fatalf("block 0 is freed to %s", b.FreedTo)
	}
	for _, place := range []string{"tape/2027", "locked/2027"} {
		if m.Run(to(place)+" --free", 0); !strings.Contains(rig.RowsOf[archive.Summary](m, "blocks")[0].FreedTo, place) {
			t.Errorf("block 0 is not freed to %s", place)
		}
	}
	m.Do("replay")
}
