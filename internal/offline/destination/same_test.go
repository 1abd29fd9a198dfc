package destination

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABucketIsTheSameHoweverItIsReached(t *testing.T) {
	const place = "s3://b/run-1?endpoint=https://s3.example"
	for other, want := range map[string]bool{
		place + "&region=r&use_path_style=true": true, "s3://b/run-1?endpoint=https://S3.example:443": true,
		"s3://b/run-2?endpoint=https://s3.example": false, "s3://b/run-1?endpoint=https://other.example": false, "file:///b/run-1": false,
	} {
		if Same(place, other) != want {
			t.Errorf("for %s, want %v", other, want)
		}
	}
}

func TestAFolderThatHangsDelaysAnotherOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, server, began := "file://"+t.TempDir(), make(chan struct{}), time.Now()
		compare := func(_, _ string) bool {
			<-server
			return true
		}
		if same(own, "file:///hung/run-1", compare) || same(own, "file:///hung/run-2", compare) || time.Since(began) != otherPatience {
			t.Errorf("a folder that hangs passes for the caller's own, or costs %v", time.Since(began))
		}
		close(server)
		if synctest.Wait(); !same(own, "file:///hung/run-1", compare) {
			t.Error("it is not asked again once it answers")
		}
	})
}
