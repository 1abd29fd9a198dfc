package destination

// This file reads a bucket's lifecycle rules, and says how far they can be believed.

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// rules is what a bucket has told of its lifecycle.
type rules struct {
	list []lifecycle.Rule
	text string // of the list, as the server sent it
	// hidden means that the keys may not read the rules, and garbled that some of the server's answer was not understood.
	hidden  bool
	garbled error
	server  string // as it names itself
	stored  bool   // the answer has storedSign
}

func (r rules) sameAs(other rules) bool {
	return r.text == other.text && r.stored == other.stored && r.hidden == other.hidden && (r.garbled == nil) == (other.garbled == nil)
}

// goByTheMoment reports whether the server is known to delete only what its present rules cover, and to give the date of
// each such file. Any other may *stamp* a file with a time to live, which no request shows and which outlasts the rule.
func (r rules) goByTheMoment() bool {
	return slices.ContainsFunc([]string{"AmazonS3", "MinIO", "Ceph Object Gateway"}, func(name string) bool { return strings.HasPrefix(r.server, name) })
}

// SeaweedFS stamps files by a table of its own. A PUT of a configuration only adds to that table, and a DELETE clears it.
// While it has a stored configuration, it answers with the client's own text and with storedSign, which say nothing of
// the table. Otherwise it answers from the table: with 404, or with the very text clearedTable.
const (
	storedSign   = "X-Amz-Transition-Default-Minimum-Object-Size"
	clearedTable = xml.Header + "<LifecycleConfiguration></LifecycleConfiguration>"
)

// doubt says why a file that no rule is seen to delete may be deleted all the same. It is empty if there is no such reason.
func (r rules) doubt(key string) string {
	switch {
	case r.garbled != nil:
		return fmt.Sprintf("the bucket's lifecycle rules are not understood (%v)", r.garbled)
	case r.goByTheMoment():
		return ""
	case r.hidden:
		return "the keys may not read the bucket's lifecycle rules (s3:GetLifecycleConfiguration)"
	case r.stored && len(r.list) == 0, strings.HasPrefix(r.server, "SeaweedFS") && r.text != "" && r.text != clearedTable:
		return "the bucket has a lifecycle configuration, and SeaweedFS goes on applying a rule that was narrowed, replaced or taken out of it"
	}
	for _, rule := range r.list {
		if deletesUnder(rule, key) && rule.Status == disabled {
			return fmt.Sprintf("the bucket's lifecycle rule %q is only disabled, and some servers go on applying such a rule", rule.ID)
		}
	}
	return ""
}

// advice says how to make a bucket fit for only copies.
func (r rules) advice() string {
	if r.hidden {
		return "let the keys read the rules, or choose another bucket"
	} else if r.goByTheMoment() {
		return "change the rule, or choose another bucket"
	}
	return "delete the bucket's whole lifecycle configuration (DeleteBucketLifecycle), or choose another bucket"
}

// readRules fails only if asking again may help.
func (b *bucket) readRules(ctx context.Context) (rules, error) {
	var config *lifecycle.Configuration
	var raw rawAnswer
	err := whileOverloaded(ctx, func() (err error) {
		config, err = b.client.GetBucketLifecycle(context.WithValue(ctx, rawAnswerKey{}, &raw), b.name)
		return err
	})
	r := rules{server: raw.server, stored: raw.stored}
	_, otherDocument := errors.AsType[xml.UnmarshalError](err)
	switch status := minio.ToErrorResponse(err).StatusCode; {
	case err == nil:
		r.list, r.text, r.garbled = config.Rules, string(raw.body), checkUnderstood(raw.body)
	case status == http.StatusNotFound && !isBare404(err):
	case status == http.StatusMethodNotAllowed || status == http.StatusNotImplemented || otherDocument && strings.Contains(err.Error(), "ListBucketResult"):
		// The server has no lifecycle, and some then ignore the query and list the bucket.
	case status == http.StatusForbidden:
		r.hidden = true
	case status == http.StatusBadRequest || raw.status == http.StatusOK && status == 0:
		r.garbled = err
	default:
		return rules{}, fmt.Errorf("reading the lifecycle rules of %w", b.explain("", err))
	}
	return r, nil
}

// The states of a rule.
const enabled, disabled = "Enabled", "Disabled"

// element is any part of an XML document.
type element struct {
	XMLName xml.Name
	Text    string    `xml:",chardata"`
	Parts   []element `xml:",any"`
}

// These are the actions of a rule that Kestrel knows.
var actions = []string{
	"Expiration", "AllVersionsExpiration", "DelMarkerExpiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload",
	"Transition", "NoncurrentVersionTransition", "Compression", "NoncurrentVersionCompression",
}

// knownParts has the parts of each element that decides what is deleted.
var knownParts = map[string][]string{
	"LifecycleConfiguration": {"Rule", "ExpiryUpdatedAt", "TransitionDefaultMinimumObjectSize"},
	"Rule":                   append([]string{"ID", "Status", "Prefix", "Filter"}, actions...),
	"Filter":                 {"And", "Prefix", "Tag", "ObjectSizeLessThan", "ObjectSizeGreaterThan"},
	"And":                    {"Prefix", "Tag", "ObjectSizeLessThan", "ObjectSizeGreaterThan"},
	"Expiration":             {"Days", "Date", "ExpiredObjectDeleteMarker", "ExpiredObjectAllVersions"},
	"AllVersionsExpiration":  {"Days", "DeleteMarker"},
}

// checkUnderstood fails if a list of rules may say more than the S3 library has read, which drops what it does not know.
func checkUnderstood(text []byte) error {
	var root element
	if err := xml.Unmarshal(text, &root); err != nil {
		return err
	}
	return root.check()
}

func (e element) check() error {
	name := e.XMLName.Local
	known, matters := knownParts[name]
	if !matters {
		return nil
	}
	var seen []string
	for _, part := range e.Parts {
		key, value := part.XMLName.Local, strings.TrimSpace(part.Text)
		repeats := slices.Contains(seen, key) && (key == "Prefix" || key == "Filter" || key == "And" || key == "Status")
		switch seen = append(seen, key); {
		case !slices.Contains(known, key):
			return fmt.Errorf("<%s> has the unknown element <%s>", name, key)
		case repeats:
			return fmt.Errorf("<%s> has more than one <%s>", name, key)
		case key == "Status" && part.Text != enabled && part.Text != disabled, key == "Days" && strings.Trim(value, "0") == "":
			return fmt.Errorf("<%s> is %q", key, part.Text)
		}
		if err := part.check(); err != nil {
			return err
		}
	}
	acts := slices.ContainsFunc(seen, func(key string) bool { return slices.Contains(actions, key) })
	if name == "Rule" && (!acts || !slices.Contains(seen, "Status")) {
		return errors.New("a rule lacks its status or its action")
	}
	return nil
}

// rawAnswer is what the S3 library does not pass on. A request gets one filled in if its context has one under rawAnswerKey.
type rawAnswer struct {
	status int
	server string
	stored bool
	body   []byte
}

type rawAnswerKey struct{}

// maxRulesBytes is several times the size of the thousand rules that S3 allows.
const maxRulesBytes = 8 << 20

// keepingRules is a transport that fills in the rawAnswer of a request for lifecycle rules.
type keepingRules struct{ http.RoundTripper }

func (t keepingRules) RoundTrip(request *http.Request) (*http.Response, error) {
	raw, wanted := request.Context().Value(rawAnswerKey{}).(*rawAnswer)
	if !wanted || !request.URL.Query().Has("lifecycle") {
		return t.RoundTripper.RoundTrip(request)
	}
	*raw = rawAnswer{}
	answer, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxRulesBytes))
	if err = errors.Join(err, answer.Body.Close()); err != nil {
		return nil, err
	}
	*raw, answer.Body = rawAnswer{answer.StatusCode, answer.Header.Get("Server"), answer.Header.Get(storedSign) != "", body}, io.NopCloser(bytes.NewReader(body))
	return answer, nil
}
