package site

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

// Transfer is the policy by which a site's movers copy every run to long-term storage, and free it from the stores.
type Transfer struct {
	// To is empty if the site transfers nothing by itself.
	To []Destination
	// FromRun is the number of the first run to which the policy applies.
	FromRun uint32
	// FreeAfter, unless it is nil, is how long after a block has completed it is freed.
	FreeAfter *time.Duration
	// FreeAbove, unless it is 0, is the share of a store's disk above which the oldest blocks on that disk are freed.
	FreeAbove float64
	// AlarmAfter is how long a closed block may wait to be copied before an alarm is raised.
	AlarmAfter time.Duration
	// OnFile is the hook: a program and its arguments, which is run for each finished file.
	OnFile []string
	// Rehearsal marks the policy of a fill's scenario. It applies only to the runs of fills, and no other policy applies to those.
	Rehearsal bool `json:"-"`
}

// DefaultTransferAlarmAfter applies to a site that states no Transfer.AlarmAfter.
const DefaultTransferAlarmAfter = time.Minute

// Frees reports whether the site frees any block by itself.
func (t Transfer) Frees() bool { return t.FreeAfter != nil || t.FreeAbove > 0 }

// Destination is a place that gets a folder for each run.
type Destination struct {
	// URL also identifies the destination in the ledger.
	URL string
	// Format is "parquet" or "root" if the destination gets tables, and empty if it gets the blocks' archives.
	Format string
	// Stream is the stream whose events the tables have, or empty for all saved events.
	Stream string
	// Columns has patterns that choose the tables' columns, and Payloads adds the bytes of every board.
	Columns  []string
	Payloads bool
}

var (
	errDestinationForm = errors.New("a destination is file:///FOLDER or s3://BUCKET/PREFIX?endpoint=https://HOST")
	errSecret          = errors.New("a destination is recorded, so it may hold no user, password or key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
)

// ParseDestination checks the form of a destination's URL. Its errors do not repeat the URL, in which a user may have put
// a secret.
func ParseDestination(location string) (*url.URL, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil || u.Opaque != "" || u.Fragment != "":
		return nil, errDestinationForm
	case u.User != nil:
		return nil, errSecret
	case u.Scheme == "file" && (u.Host != "" && u.Host != "localhost" || !filepath.IsAbs(u.Path) || u.RawQuery != ""):
		return nil, errors.New("a folder is given by its absolute path alone, as in file:///mnt/tape")
	case u.Scheme == "file":
		return u, nil
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return nil, errDestinationForm
	}
	for key := range query {
		if key != "endpoint" && key != "region" && key != "use_path_style" {
			return nil, fmt.Errorf("s3:// takes endpoint, region and use_path_style, and nothing else; %w", errSecret)
		}
	}
	return u, nil
}

// ParseEndpoint checks the address of an S3 server.
func ParseEndpoint(address string) (*url.URL, error) {
	endpoint, err := url.Parse(address)
	switch {
	case err == nil && endpoint.User != nil:
		return nil, errSecret
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("name the S3 server with ?endpoint=https://HOST:PORT, or with AWS_ENDPOINT_URL")
	}
	return endpoint, nil
}
