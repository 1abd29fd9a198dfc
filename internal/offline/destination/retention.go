package destination

// A bucket's lifecycle rules may delete any file: data, a manifest, a mark or a note. Whoever finds a file gone, or is
// about to rely on one, asks Destination.Retention whether the storage is meant to keep it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"golang.org/x/sync/errgroup"
)

// Retention says whether storage is meant to keep a file.
type Retention int

// A file whose retention is unknown must not become an only copy, and counts as lost once it has gone.
const (
	RetentionUnknown Retention = iota
	Kept
	Expires
)

// File describes a file that may have gone.
type File struct {
	Name  string
	Bytes int64
	// OrMore means that Bytes is only the least that the file can have had.
	OrMore bool
	// WrittenSince, if set, is a time before which the file did not exist.
	WrittenSince time.Time
}

// Verdict is the retention of one file.
type Verdict struct {
	Retention
	Why string // empty if the file is kept
	// NotYet means that the file expires, but that its WrittenSince shows it to be too young for that.
	NotYet bool
}

// Retention is as in Destination. A file system deletes nothing by itself.
func (f Folder) Retention(_ context.Context, files ...File) (verdicts []Verdict, _ error) {
	for range files {
		verdicts = append(verdicts, Verdict{Retention: Kept})
	}
	return verdicts, nil
}

// requestsAtOnce hides the round trips of a check of many files.
const requestsAtOnce = 16

// Retention asks in two ways. Amazon gives the date of each file that is still there, even to a user who may not read
// the bucket's rules. SeaweedFS gives no date, but shows its rules to every reader.
func (b *bucket) Retention(ctx context.Context, files ...File) ([]Verdict, error) {
	rules, err := b.readRules(ctx)
	if err != nil {
		return nil, err
	}
	return b.retentionUnder(ctx, rules, files)
}

func (b *bucket) retentionUnder(ctx context.Context, rules rules, files []File) ([]Verdict, error) {
	verdicts := make([]Verdict, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for i, file := range files {
		group.Go(func() error {
			info, err := b.stat(ctx, file.Name)
			switch err = b.explain(file.Name, err); {
			case errors.Is(err, fs.ErrNotExist):
				verdicts[i] = rules.judge(b.key(file.Name), file, false)
			case err != nil:
				return err
			case !info.Expiration.IsZero():
				why := fmt.Sprintf("the bucket's lifecycle rule %q will delete it on %s", info.ExpirationRuleID, info.Expiration.Format(time.DateOnly))
				verdicts[i] = Verdict{Expires, why, file.tooYoungFor(info.Expiration)}
			default:
				verdicts[i] = rules.judge(b.key(file.Name), File{Bytes: info.Size, WrittenSince: file.WrittenSince}, true)
			}
			return nil
		})
	}
	return verdicts, group.Wait()
}

// CheckKeeps is as in Destination.
func (b *bucket) CheckKeeps(ctx context.Context, names ...string) error {
	rules, err := b.readRules(ctx)
	if err != nil {
		return err
	}
	return b.checkKeepsUnder(ctx, rules, names)
}

func (b *bucket) checkKeepsUnder(ctx context.Context, rules rules, names []string) error {
	files := make([]File, len(names))
	for i, name := range names {
		files[i] = File{Name: name, OrMore: true}
	}
	verdicts, err := b.retentionUnder(ctx, rules, files)
	for i, verdict := range verdicts {
		if err == nil && verdict.Retention != Kept {
			return b.explain(names[i], fmt.Errorf("%s, so %w; %s", verdict.Why, ErrUnfit, rules.advice()))
		}
	}
	return err
}

// judge takes a file that has no tags, and for which the server has given no date.
func (r rules) judge(key string, file File, exists bool) Verdict {
	if r.hidden && !exists {
		return Verdict{Why: "the keys may not read the bucket's lifecycle rules"}
	}
	least, most := file.Bytes, file.Bytes
	if file.OrMore {
		most = math.MaxInt64
	}
	verdict := Verdict{Why: r.doubt(key)}
	if verdict.Why == "" {
		verdict.Retention = Kept
	}
	if r.garbled != nil { // a rule that is half understood must not excuse a loss either
		return verdict
	}
	for _, rule := range r.list {
		filter, and := rule.RuleFilter, rule.RuleFilter.And
		from, to := max(filter.ObjectSizeGreaterThan, and.ObjectSizeGreaterThan)+1, int64(math.MaxInt64)
		if below := max(filter.ObjectSizeLessThan, and.ObjectSizeLessThan); below > 0 {
			to = below - 1
		}
		switch {
		case rule.Status != enabled || !deletesUnder(rule, key) || most < from || least > to:
		case max(least, 1) >= from && most <= to:
			verdict = Verdict{Expires, fmt.Sprintf("the bucket's lifecycle rule %q will delete it", rule.ID), file.tooYoungFor(earliestDeletion(rule, file.WrittenSince))}
			if !verdict.NotYet {
				return verdict
			}
		case verdict.Retention != Expires:
			verdict = Verdict{Why: fmt.Sprintf("the bucket's lifecycle rule %q deletes files of some sizes, and this one's is not known", rule.ID)}
		}
	}
	return verdict
}

// deletesUnder reports whether a rule expires the current version of a file that has no tags, if its size fits and
// the rule is in force.
func deletesUnder(rule lifecycle.Rule, key string) bool {
	filter, and := rule.RuleFilter, rule.RuleFilter.And
	expires := !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull() || !rule.AllVersionsExpiration.IsNull()
	return expires && strings.HasPrefix(key, cmp.Or(rule.Prefix, filter.Prefix, and.Prefix)) && filter.Tag.IsEmpty() && len(and.Tags) == 0
}

// clockSlack allows for the clocks of the server, of control and of this machine.
const clockSlack = time.Hour

func (f File) tooYoungFor(deletion time.Time) bool {
	return !f.WrittenSince.IsZero() && time.Until(deletion) > clockSlack
}

// earliestDeletion is when a rule that deletes a file can first do so.
func earliestDeletion(rule lifecycle.Rule, written time.Time) time.Time {
	afterDays := func(days int) time.Time { return written.UTC().AddDate(0, 0, days) }
	var times []time.Time
	if !rule.Expiration.IsDaysNull() {
		times = append(times, afterDays(int(rule.Expiration.Days)))
	}
	if !rule.Expiration.IsDateNull() {
		times = append(times, rule.Expiration.Date.Time)
	}
	if !rule.AllVersionsExpiration.IsNull() {
		times = append(times, afterDays(rule.AllVersionsExpiration.Days))
	}
	return slices.MinFunc(times, time.Time.Compare)
}
