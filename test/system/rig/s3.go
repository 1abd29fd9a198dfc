package rig

import (
	"fmt"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3Key and S3Secret open the server of [Machines.StartS3].
const S3Key, S3Secret = "kestrel", "a-secret-that-is-never-recorded"

// StartS3 starts SeaweedFS with the bucket "tape", on eight ports of which S3 has the first. They must
// be the test's own on every address, since it also talks to itself over sockets in /tmp that they name.
func (m *Machines) StartS3(port int) {
	m.Write("s3.json", fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, S3Key, S3Secret))
	m.Write("aws", fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", S3Key, S3Secret))
	m.Env = []string{"AWS_SHARED_CREDENTIALS_FILE=" + m.Path("aws"), "AWS_PROFILE=", "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY="}
	if err := os.MkdirAll(m.Path("s3"), 0o700); err != nil {
		m.Fatal(err)
	}
	host := m.Net + "20"
	line := "server -dir=s3 -ip=" + host + " -ip.bind=" + host + " -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100 " +
		"-filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.config=s3.json"
	for i, part := range []string{"s3", "filer", "volume", "master"} {
		line += fmt.Sprintf(" -%s.port=%d -%[1]s.port.grpc=%[3]d", part, port+i, port+4+i)
		m.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+4+i)) })
	}
	m.Programs["s3"] = m.StartAs("weed", line)
	client, err := minio.New(fmt.Sprint(host, ":", port), &minio.Options{Creds: credentials.NewStaticV4(S3Key, S3Secret, ""), MaxRetries: 1})
	if err != nil {
		m.Fatal(err)
	}
	m.Eventually("a bucket that takes writes", func() bool {
		_ = client.MakeBucket(m.Context(), "tape", minio.MakeBucketOptions{}) // the write tells
		_, err := client.PutObject(m.Context(), "tape", "probe", strings.NewReader("."), 1, minio.PutObjectOptions{})
		return err == nil
	})
}
