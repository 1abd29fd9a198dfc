package scenario

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Transfer is the key `transfer` of a scenario or a site file, which makes up a site.Transfer.
type Transfer struct {
	To         []Destination  `yaml:"to"`
	Free       Freeing        `yaml:"free,omitempty,flow"`
	FromRun    int            `yaml:"from_run,omitempty"`
	AlarmAfter *time.Duration `yaml:"alarm_after,omitempty"`
	OnFile     words          `yaml:"on_file,omitempty,flow"`
}

// Destination is one entry of Transfer.To. One that lists several streams stands for a site.Destination for each.
type Destination struct {
	URL      string `yaml:"url"`
	Format   string `yaml:"format,omitempty"`
	Streams  words  `yaml:"streams,omitempty,flow"`
	Columns  words  `yaml:"columns,omitempty,flow"`
	Payloads bool   `yaml:"payloads,omitempty"`
}

// SetShort takes a bare URL.
func (d *Destination) SetShort(text string) error {
	d.URL = text
	return nil
}

// words is a list of texts. A list of one may be written without brackets.
type words []string

// SetShort takes the only item.
func (w *words) SetShort(text string) error {
	*w = words{text}
	return nil
}

// Freeing says when blocks are freed. With neither key they never are.
type Freeing struct {
	After   *time.Duration `yaml:"after,omitempty"`
	OrAbove string         `yaml:"or_above,omitempty"` // such as "70%"
}

// SetShort takes `never` or `false`, `true`, or an age.
func (f *Freeing) SetShort(text string) error {
	text = yamlfile.Plain(text)
	switch after, err := time.ParseDuration(text); {
	case text == "never" || text == "false":
	case text == "true" || err == nil:
		f.After = &after
	default:
		return fmt.Errorf("%q is not true, false, an age such as 72h, or {after: 72h, or_above: 70%%}", text)
	}
	return nil
}

// share is OrAbove as a number from 0 to 1. It is 0 if that is not a percentage.
func (f Freeing) share() float64 {
	number, isPercentage := strings.CutSuffix(f.OrAbove, "%")
	if percent, err := strconv.ParseFloat(number, 64); err == nil && isPercentage {
		return percent / 100
	}
	return 0
}

// maxDestinations keeps the ledger's record of a run small.
const maxDestinations = 64

// streamName matches what can be a stream's name and a part of a folder's.
var streamName = regexp.MustCompile(`^\w[\w.-]*$`)

// Check checks the keys. A nil Transfer has none.
func (t *Transfer) Check(c *yamlfile.Checker) {
	if t == nil {
		return
	}
	const year = 366 * 24 * time.Hour
	c.Require(len(t.To) > 0, "transfer.to", "needs at least one destination, such as [file:///mnt/tape]")
	seen := map[string]bool{}
	for i, entry := range t.To {
		key := fmt.Sprintf("transfer.to[%d]", i)
		entry.check(c, key)
		for _, d := range entry.destinations() {
			c.Require(!seen[d.URL], key, "would write to the same folder twice")
			seen[d.URL] = true
		}
	}
	c.Require(len(seen) <= maxDestinations, "transfer.to", "has more than %d destinations and streams", maxDestinations)
	policy := t.Policy()
	yamlfile.Within(c, "transfer.from_run", t.FromRun, 0, 1<<31-1)
	yamlfile.Within(c, "transfer.alarm_after", policy.AlarmAfter, 5*time.Second, year)
	yamlfile.Within(c, "transfer.free.after", *cmp.Or(t.Free.After, new(time.Duration)), 0, year)
	c.Require(t.Free.OrAbove == "" || policy.FreeAbove > 0 && policy.FreeAbove < 1, "transfer.free.or_above", "must be a percentage above 0%% and below 100%%, such as 70%%")
	c.Require(!policy.Frees() || slices.ContainsFunc(t.To, func(d Destination) bool { return d.Format == "" }), "transfer.free",
		"needs a destination with no `format`, since tables cannot stand in for the events on the stores")
	c.Require(len(t.OnFile) == 0 || t.OnFile[0] != "", "transfer.on_file", "must begin with a program")
}

func (d Destination) check(c *yamlfile.Checker, key string) {
	u, err := site.ParseDestination(d.URL)
	if err == nil && u.Scheme == "s3" {
		c.Require(u.Query().Has("endpoint"), key, "name the S3 server with ?endpoint=https://HOST:PORT, so that every mover uses the same one")
		_, err = site.ParseEndpoint(u.Query().Get("endpoint"))
	}
	c.Require(err == nil, key, "%v", err)
	if d.Format == "" {
		c.Require(len(d.Streams)+len(d.Columns) == 0 && !d.Payloads, key, "streams, columns and payloads need `format: parquet` or `format: root`, since an archive always has the whole block")
		return
	}
	yamlfile.OneOf(c, key+".format", d.Format, "parquet", "root")
	c.Require(len(d.Streams) > 0 || c.Lines[key+".streams"] == 0, key+".streams", "is empty; leave it out to get every saved event")
	for _, stream := range d.Streams {
		c.Require(streamName.MatchString(stream), key+".streams", "%q is not the name of a stream", stream)
	}
	for _, pattern := range d.Columns {
		_, err := path.Match(pattern, "")
		c.Require(err == nil, key+".columns", "%q is not a pattern such as dimuons_*", pattern)
	}
}

// destinations gives tables a folder of their own below the entry's URL, such as "parquet" or "root-muons".
func (d Destination) destinations() (list []site.Destination) {
	base, err := url.Parse(d.URL)
	if err != nil {
		return nil
	}
	streams := d.Streams
	if len(streams) == 0 {
		streams = words{""}
	}
	for _, stream := range streams {
		folder := d.Format
		if stream != "" {
			folder += "-" + stream
		}
		u := url.URL{Scheme: base.Scheme, Host: base.Host, Path: path.Join("/", base.Path, folder), RawQuery: base.RawQuery}
		list = append(list, site.Destination{URL: u.String(), Format: d.Format, Stream: stream, Columns: d.Columns, Payloads: d.Payloads})
	}
	return list
}

// Policy returns what the keys mean. That of a nil Transfer has no destinations.
func (t *Transfer) Policy() site.Transfer {
	if t == nil {
		return site.Transfer{}
	}
	policy := site.Transfer{
		FromRun: uint32(t.FromRun), FreeAfter: t.Free.After, FreeAbove: t.Free.share(), OnFile: t.OnFile,
		AlarmAfter: *cmp.Or(t.AlarmAfter, new(site.DefaultTransferAlarmAfter)),
	}
	for _, entry := range t.To {
		policy.To = append(policy.To, entry.destinations()...)
	}
	return policy
}

// checkTransfer refuses a hook, because people run scenarios that others have written.
func (s Scenario) checkTransfer(c *yamlfile.Checker) {
	s.Transfer.Check(c)
	c.Require(s.Transfer == nil || len(s.Transfer.OnFile) == 0, "transfer.on_file", "only a site file may name a program to run")
}
