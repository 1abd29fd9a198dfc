package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"valmont.example/kestrel/internal/offline/archive"
)

const s3Key, s3Secret = "kestrel", "a-secret-that-is-never-recorded"

// startS3 starts SeaweedFS with the bucket "tape", on eight ports of which S3 has the first. They must
// be the test's own on every address, since it also talks to itself over sockets in /tmp that they name.
func (m *machines) startS3(port int) {
	m.write("s3.json", fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, s3Key, s3Secret))
	m.write("aws", fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", s3Key, s3Secret))
	m.env = []string{"AWS_SHARED_CREDENTIALS_FILE=" + m.path("aws"), "AWS_PROFILE=", "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY="}
	if err := os.MkdirAll(m.path("s3"), 0o700); err != nil {
		m.Fatal(err)
	}
	host := m.net + "20"
	line := "server -dir=s3 -ip=" + host + " -ip.bind=" + host + " -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100 " +
		"-filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.config=s3.json"
	for i, part := range []string{"s3", "filer", "volume", "master"} {
		line += fmt.Sprintf(" -%s.port=%d -%[1]s.port.grpc=%[3]d", part, port+i, port+4+i)
		m.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+4+i)) })
	}
	m.nodes["s3"] = m.startAs("weed", line)
	client, err := minio.New(fmt.Sprint(host, ":", port), &minio.Options{Creds: credentials.NewStaticV4(s3Key, s3Secret, ""), MaxRetries: 1})
	if err != nil {
		m.Fatal(err)
	}
	m.eventually("a bucket that takes writes", func() bool {
		_ = client.MakeBucket(m.Context(), "tape", minio.MakeBucketOptions{}) // the write tells
		_, err := client.PutObject(m.Context(), "tape", "probe", strings.NewReader("."), 1, minio.PutObjectOptions{})
		return err == nil
	})
}

func (m *machines) archiveBytes() (sum int64) {
	for _, file := range m.segments() {
		if info, err := os.Stat(file); err == nil {
			sum += info.Size()
		}
	}
	return sum
}

func TestARunIsTransferredFreedAndReadFromTheFarSide(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS")
	}
	t.Parallel()
	m := startMachines(t, small, false)
	port := 20000 + 8*rand.IntN(1500)
	m.startS3(port)
	to := fmt.Sprintf("s3://tape/2027?endpoint=http://%s20:%d", m.net, port)
	if refusal := m.run("transfer --site site.yaml --run 1 --to "+to, 1); !strings.Contains(refusal, "--follow") {
		t.Errorf("a run under way is refused with %q", refusal)
	}
	tape := m.newTape()
	copying := m.start("transfer --site site.yaml --run 1 --follow --to file://" + tape)
	follow := "transfer --site site.yaml --run 1 --follow --to " + to
	m.nodes["transfer"] = m.start(follow)
	m.await(m.nodes["transfer"], "block 3")
	m.kill("s3")
	m.kill("transfer")
	m.startS3(port)
	m.nodes["transfer"] = m.start(follow)
	m.do("run stop --drain")
	m.finish(m.nodes["transfer"], 0)
	m.finish(copying, 0)
	m.do("scrub")
	freedKeys := regexp.MustCompile(`,"freed_to":"[^"]*"|,"stores":\[[^]]*\]`)
	read := func(folder string) map[string]string {
		got := m.readBack(1, folder)
		got["blocks"] = freedKeys.ReplaceAllString(got["blocks"], "")
		got["events"] = freedKeys.ReplaceAllString(m.do("events --json"), "")
		got["replay"] = m.do("replay --json")
		return got
	}
	before, full := read("before"), m.archiveBytes()

	free := "transfer --site site.yaml --run 1 --free --workers 1 --to " + to
	for _, victims := range [][]string{{"transfer"}, {"transfer", "store-0", "control-0"}} {
		m.nodes["transfer"] = m.start(free)
		m.await(m.nodes["transfer"], fmt.Sprint("block ", m.runs()[0].Blocks-2))
		for _, name := range victims {
			_ = m.nodes[name].Process.Kill() // a transfer may have beaten us to it
			if _ = m.nodes[name].Wait(); name != "transfer" {
				m.startNode(name, "")
			}
		}
	}
	m.run(free, 0)
	m.eventually("the room", func() bool { return m.archiveBytes() < full/4 })

	m.replaceDisk("control-0", "")
	m.replaceDisk("store-1", "")
	m.eventually("the refusal", func() bool { return strings.Contains(m.do("status --json"), "ledger_stale") })
	m.do("recover")
	m.do("scrub")
	if after := read("after"); !maps.Equal(after, before) || !strings.Contains(after["events"], "sha256") || m.archiveBytes() > full/4 {
		t.Fatalf("%d of %d bytes are on the stores\nbefore: %v\nafter:  %v", m.archiveBytes(), full, before, after)
	}
	m.do("audit")
	m.do("menu try current --run 1 --stream muons")
	for _, b := range rowsOf[archive.Summary](m, "blocks") {
		if b.Events > 0 && !strings.HasPrefix(b.FreedTo, "s3://tape/2027/run-1") {
			t.Errorf("block %d is freed to %q", b.Block, b.FreedTo)
		}
	}
	if history := m.do("history"); strings.Count(history, "transfer free") != 1 || strings.Contains(history, "destroyed") {
		t.Errorf("the history is\n%s", history)
	}
	_ = filepath.WalkDir(m.path("data"), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(s3Secret)) {
			t.Errorf("%s has the secret", path)
		}
		return nil
	})

	m.kill("s3")
	if got := m.do("decisions --all --json"); got != before["decisions --all"] {
		t.Errorf("without the destination, the decisions are\n%s", got)
	}
	for _, command := range []string{"events", "export", "replay", "audit", "menu try current --run 1 --stream muons"} {
		if failure := m.run(command+" --site site.yaml", 1); !strings.Contains(failure, "freed from the stores, at s3://tape/2027/run-1") {
			t.Errorf("%s fails with %q", command, failure)
		}
	}
	m.do("transfer --run 1 --free --to file://" + tape)
	if after := read("again"); !maps.Equal(after, before) {
		t.Errorf("before: %v\nfrom the second copy: %v", before, after)
	}
}
