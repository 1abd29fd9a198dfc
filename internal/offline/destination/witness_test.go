package destination

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestAWitnessVouchesOnlyForWhatWasWrittenWhileItWatched(t *testing.T) {
	ctx := t.Context()
	b := bucketOn(t, withRules{&server{files: map[string][]byte{"old.seg": {1}}}, "", http.StatusNotFound, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>"})
	locked, err := b.Lock(ctx)
	must(t, err)
	defer locked.Unlock()
	var w Witness
	w.Watch(ctx, b)()
	must(t, w.Writer(locked).Put(ctx, "new.seg", Bytes([]byte{1})))
	wantUnwatched := func(lastLook time.Duration, want ...string) {
		t.Helper()
		var got []string
		w.looked = time.Now().Add(lastLook)
		must(t, w.Vouch(ctx, b, []string{"new.seg", "old.seg"}, func(unwatched []string, _ Rewrite) error {
			got = unwatched
			return nil
		}))
		if !slices.Equal(got, want) {
			t.Errorf("%v must be written again, want %v", got, want)
		}
	}
	wantUnwatched(time.Hour, "old.seg") // so that no slow machine makes a gap
	wantUnwatched(-2*longestBlink, "new.seg", "old.seg")
}
