package destination

import (
	"strings"
	"testing"
)

func TestAURLIsCompletedAndOpensAsItself(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1/")
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
	for given, want := range map[string]string{
		"file:///mnt/my%20tape/": "file:///mnt/my%20tape/run-7",
		"s3://physics":           "s3://physics/run-7?endpoint=http://127.0.0.1:1",
		"s3://physics/a/?region=r&endpoint=https://127.0.0.2&use_path_style=true": "s3://physics/a/run-7?endpoint=https://127.0.0.2&region=r&use_path_style=true",
	} {
		d, err := Open(given, "run-7")
		if err == nil {
			d, err = Open(d.URL())
		}
		if err != nil || d.URL() != want {
			t.Errorf("%s: got %v, %v; want %s", given, d, err, want)
		}
	}
}

func TestABadURLIsRefusedWithoutBeingRepeated(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	for given, want := range map[string]string{
		"/mnt/hunter2":           "file:///FOLDER",
		"ftp://hunter2/":         "file:///FOLDER",
		"s3://me:hunter2/%zz@b":  "file:///FOLDER",
		"file://hunter2/tape":    "absolute path",
		"s3://physics/hunter2":   "name the S3 server",
		"s3://me:hunter2@bucket": "no user, password or key",
		"s3://physics?endpoint=http://127.0.0.1:1&secret=hunter2": "no user, password or key",
		"s3://physics?endpoint=http://me:hunter2@127.0.0.1:1":     "no user, password or key",
	} {
		if _, err := Open(given); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v, want %q", given, err, want)
		}
	}
}
