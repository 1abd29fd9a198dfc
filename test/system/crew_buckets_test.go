package system

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"valmont.example/kestrel/internal/harness/browser"
	"valmont.example/kestrel/test/system/rig"
)

func TestTheControlRoomFollowsATransferToABucketThatIsMadeLate(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil || !browser.Installed() {
		t.Skip("needs SeaweedFS and chromium")
	}
	t.Parallel()
	m := rig.NewMachines(t)
	port := 20000 + 8*rand.IntN(1500)
	m.StartS3(port)
	endpoint := fmt.Sprint(m.Net, "20:", port)
	bucket := "s3://late/2027?endpoint=http://" + endpoint
	m.StartSite(siteWithMovers+fmt.Sprintf("transfer: {to: [%q], free: true}", bucket), rig.Small)
	_, url, _ := strings.Cut(strings.TrimSpace(m.Do("status")), "Control room: ")
	page, says, has := browser.Open(t, url), browser.Says, browser.Has

	m.Do("run start --wait 2m")
	m.AwaitBlocks(1, 2)
	m.Do("run stop --drain")
	blocks := m.Runs()[0].Blocks
	page.Await("bucket-missing", says("transfers", "s3://late/2027"), says("transfers", "there is no such bucket"), says("alarms", "s3://late/2027"),
		says("transfers", fmt.Sprint(blocks, " blocks to copy")), says("transfer-summary", fmt.Sprint(blocks, " blocks, 0 copied and 0 freed")), has("#transfers tr", 1))

	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(rig.S3Key, rig.S3Secret, "")})
	if err == nil {
		err = client.MakeBucket(t.Context(), "late", minio.MakeBucketOptions{})
	}
	if err != nil {
		t.Fatal(err)
	}
	awaitAllFreed(m)
	page.Await("bucket-filled", says("transfers", "up to date"), "!"+says("alarms", "s3://late/2027"), says("log", "s3://late/2027"),
		says("transfer-summary", fmt.Sprintf("%d blocks, %[1]d copied and %[1]d freed", blocks)))
	if got, want := uint64(strings.Count(m.Run("events --json --run 1 --from "+bucket, 0), "\n")), m.Runs()[0].Totals.Saved; got != want || got == 0 {
		t.Errorf("the page calls the bucket up to date, and it has %d events of %d", got, want)
	}
	if text := page.Text("document.documentElement.outerHTML"); strings.Contains(text, rig.S3Secret) {
		t.Error("the page shows the bucket's secret key")
	}
}
