package destination

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"golang.org/x/sync/errgroup"
)

// requestsAtOnce hides the round trips of a check of many files.
const requestsAtOnce = 16

// CheckKeeps asks in two ways whether files will expire. Amazon gives each file's date, even to a user who
// may not read the bucket's lifecycle rules. SeaweedFS gives no date, and so the rules are read too.
func (b *bucket) CheckKeeps(ctx context.Context, names ...string) error {
	config, err := b.client.GetBucketLifecycle(ctx, b.name)
	if noRules := []int{http.StatusNotFound, http.StatusForbidden, http.StatusNotImplemented}; slices.Contains(noRules, minio.ToErrorResponse(err).StatusCode) && !isBare404(err) {
		config = &lifecycle.Configuration{}
	} else if err != nil {
		return fmt.Errorf("reading the lifecycle rules of %w", b.explain("", err))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, name := range names {
		group.Go(func() error {
			info, err := b.stat(ctx, name)
			if err == nil && !info.Expiration.IsZero() {
				err = fmt.Errorf("the bucket's lifecycle rule %q will delete it on %s, so %w", info.ExpirationRuleID, info.Expiration.Format(time.DateOnly), ErrUnfit)
			}
			for _, rule := range config.Rules {
				gone := minio.ToErrorResponse(err).Code == minio.NoSuchKey // perhaps by this very rule
				if (err == nil || gone) && deletes(rule, b.key(name), max(info.Size, 1)) {
					err = fmt.Errorf("the bucket's lifecycle rule %q will delete it, so %w", rule.ID, ErrUnfit)
				}
			}
			return b.explain(name, err)
		})
	}
	return group.Wait()
}

// deletes reports whether a rule expires the current version of a file that has no tags.
func deletes(rule lifecycle.Rule, key string, size int64) bool {
	filter, and := rule.RuleFilter, rule.RuleFilter.And
	below, above := max(filter.ObjectSizeLessThan, and.ObjectSizeLessThan), max(filter.ObjectSizeGreaterThan, and.ObjectSizeGreaterThan)
	expires := !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull() || !rule.AllVersionsExpiration.IsNull()
	return rule.Status == "Enabled" && expires && strings.HasPrefix(key, cmp.Or(rule.Prefix, filter.Prefix, and.Prefix)) &&
		filter.Tag.IsEmpty() && len(and.Tags) == 0 && size > above && (below == 0 || size < below)
}
