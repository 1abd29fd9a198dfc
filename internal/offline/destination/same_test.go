package destination

import "testing"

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
