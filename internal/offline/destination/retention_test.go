package destination

import (
	"errors"
	"io"
	"net/http"
	"testing"
)

func rule(filter string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
}

// withRules is a server that gives one answer to every request for its lifecycle rules. It lists nothing.
type withRules struct {
	*server
	status int
	text   string
}

func (s withRules) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch query := r.URL.Query(); {
	case query.Has("lifecycle"):
		w.WriteHeader(s.status)
		_, _ = io.WriteString(w, s.text)
	case query.Has("list-type"):
		_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
	default:
		s.server.ServeHTTP(w, r)
	}
}

func TestWhatEachAnswerAboutTheRulesMeans(t *testing.T) {
	for name, c := range map[string]struct {
		status int
		text   string
		// These are of a file that is there, of one that has gone, and of one that has gone whose size is not known.
		there, gone, unsized Retention
	}{
		"no rules":           {404, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>", Kept, Kept, Kept},
		"no such call":       {405, "", Kept, Kept, Kept},
		"the query ignored":  {200, "<ListBucketResult></ListBucketResult>", Kept, Kept, Kept},
		"hidden rules":       {403, "", Kept, RetentionUnknown, RetentionUnknown},
		"a bad request":      {400, "", RetentionUnknown, RetentionUnknown, RetentionUnknown},
		"a page of a proxy":  {200, "<html></html>", RetentionUnknown, RetentionUnknown, RetentionUnknown},
		"a rule for all":     {200, rule(""), Expires, Expires, Expires},
		"one for tiny files": {200, rule("<ObjectSizeLessThan>8</ObjectSizeLessThan>"), Kept, Kept, Kept},
		"one for most files": {200, rule("<ObjectSizeGreaterThan>8</ObjectSizeGreaterThan>"), Expires, Expires, Expires},
		"one for huge files": {200, rule("<ObjectSizeGreaterThan>999</ObjectSizeGreaterThan>"), Kept, Kept, RetentionUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			b := bucketOn(t, withRules{&server{files: map[string][]byte{"there": []byte(markText)}}, c.status, c.text})
			size := int64(len(markText))
			got, err := b.Retention(ctx, File{Name: "there"}, File{Name: "gone", Bytes: size}, File{Name: "gone", Bytes: size, OrMore: true})
			if must(t, err); got[0].Retention != c.there || got[1].Retention != c.gone || got[2].Retention != c.unsized {
				t.Errorf("the verdicts are %+v", got)
			}
			if err := b.CheckKeeps(ctx, "there"); errors.Is(err, ErrUnfit) != (c.there != Kept) {
				t.Errorf("as an only copy, the file gives %v", err)
			}
			if mark, err := Mark(ctx, b.URL(), Turn{}); err != nil || mark == "" != (c.there == Expires) {
				t.Errorf("marking gives %q, %v", mark, err)
			}
			if _, err := CheckMark(ctx, b.URL(), "mark-that-has-gone"); errors.Is(err, ErrStrange) != (c.gone != Expires) {
				t.Errorf("a missing mark gives %v", err)
			}
		})
	}
}
