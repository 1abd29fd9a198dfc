package destination

import (
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

func rule(filter string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
}

// withRules is a server that gives one answer to every request for its lifecycle rules. It lists nothing.
type withRules struct {
	*server
	name   string // by which it calls itself
	status int
	text   string
}

func (s withRules) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch query := r.URL.Query(); {
	case query.Has("lifecycle"):
		w.Header().Set("Server", s.name)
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
			b := bucketOn(t, withRules{&server{files: map[string][]byte{"there": []byte(markText)}}, "AmazonS3", c.status, c.text})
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

func TestOnlyRulesThatAreUnderstoodAndCanBeBelievedAllowAnOnlyCopy(t *testing.T) {
	const on, off, month = "<Status>Enabled</Status>", "<Status>Disabled</Status>", "<Expiration><Days>30</Days></Expiration>"
	const tape, elsewhere = "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>", "<Filter><Prefix>tmp/</Prefix></Filter>"
	for name, c := range map[string]struct{ server, rule, refusal string }{
		"Google's dialect":           {"AmazonS3", "<Action><Delete/></Action><Condition><Age>30</Age></Condition>", "not understood"},
		"an unknown action":          {"AmazonS3", on + tape + "<Purge/>", "not understood"},
		"an unknown time":            {"AmazonS3", on + "<Expiration><Hours>3</Hours></Expiration>", "not understood"},
		"no time":                    {"AmazonS3", on + "<Expiration><Days>0</Days></Expiration>", "not understood"},
		"a time that is no number":   {"AmazonS3", on + "<Expiration><Days>soon</Days></Expiration>", "not understood"},
		"an unknown filter":          {"AmazonS3", on + month + "<Filter><Prefix>tmp/</Prefix><Or/></Filter>", "not understood"},
		"two prefixes":               {"AmazonS3", on + month + "<Prefix>run</Prefix><Prefix>tmp/</Prefix>", "not understood"},
		"an unknown status":          {"AmazonS3", "<Status>enabled</Status>" + month, "not understood"},
		"no status":                  {"AmazonS3", month, "not understood"},
		"no action":                  {"AmazonS3", on, "not understood"},
		"a move to tape":             {"", on + tape, ""},
		"disabled at Amazon":         {"AmazonS3", off + month, ""},
		"disabled somewhere else":    {"", off + month, "only disabled"},
		"for other files":            {"", on + month + elsewhere, ""},
		"perhaps narrowed":           {"SeaweedFS 30GB 4.18", on + month + elsewhere, "delete the bucket's whole lifecycle configuration"},
		"hidden where dates are not": {"", "", "may not read"},
	} {
		t.Run(name, func(t *testing.T) {
			answer := withRules{&server{files: map[string][]byte{"there": {1}}}, c.server, http.StatusForbidden, ""}
			if c.rule != "" {
				answer.status, answer.text = http.StatusOK, "<LifecycleConfiguration><Rule>"+c.rule+"</Rule></LifecycleConfiguration>"
			}
			err := bucketOn(t, answer).CheckKeeps(t.Context(), "there")
			if (err == nil) != (c.refusal == "") || err != nil && (!errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), c.refusal)) {
				t.Errorf("got %v, want %q", err, c.refusal)
			}
		})
	}
}

// The answers are those of SeaweedFS 4.18, which goes on stamping files after a PUT has emptied its list of rules.
func TestAnEmptiedListOfRulesIsNoEvidence(t *testing.T) {
	const weed, own = "SeaweedFS 30GB 4.18", xml.Header + "<LifecycleConfiguration></LifecycleConfiguration>"
	const clients = `<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>`
	for name, c := range map[string]struct {
		server, text string
		stored, fit  bool
	}{
		"deleted":                        {server: weed, text: own, fit: true},
		"emptied":                        {server: weed, text: clients, stored: true},
		"emptied, in the server's words": {server: weed, text: own, stored: true},
		"emptied, with a header lost":    {server: weed, text: clients},
		"emptied, behind a proxy":        {server: "nginx", text: clients, stored: true},
		"another server's word for none": {server: "nginx", text: clients, fit: true},
		"emptied at Amazon":              {server: "AmazonS3", text: clients, stored: true, fit: true},
	} {
		t.Run(name, func(t *testing.T) {
			answer := withRules{&server{files: map[string][]byte{"there": {1}}}, c.server, http.StatusOK, c.text}
			err := bucketOn(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if c.stored {
					w.Header().Set("X-Amz-Transition-Default-Minimum-Object-Size", "all_storage_classes_128K")
				}
				answer.ServeHTTP(w, r)
			})).CheckKeeps(t.Context(), "there")
			if (err == nil) != c.fit || err != nil && (!errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), "DeleteBucketLifecycle")) {
				t.Errorf("got %v", err)
			}
		})
	}
}
