package control

// A payload counts as safe, or as lost, by its list of segments. A calibrator is not trusted with that list, so control
// compares it with the payload's index, for which the stores have vouched (package releasestore).

import (
	"context"
	"maps"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
)

func (l *leader) checkSegments(ctx context.Context, hash release.Hash, segments []segment.ID) error {
	creds, err := credentials.Load(l.site.Credentials, credentials.Node)
	if err != nil {
		return err
	}
	stores := storeclient.ForReader(l.site, creds)
	defer stores.Close()
	var sources []model.Source
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		sources = lg.SourcesOf(segments)
		for _, m := range lg.Members() {
			if m.Node.Role == site.Store {
				stores.Know([]site.Node{m.Node})
			}
		}
	})
	return compareWithIndex(ctx, stores, hash, sources)
}

func compareWithIndex(ctx context.Context, stores *storeclient.Client, hash release.Hash, claimed []model.Source) error {
	indexed, err := releasestore.SegmentsOf(ctx, stores, hash, claimed)
	if err != nil {
		return rpc.ErrNotReady.With("control cannot read the index of %s from the stores: %v", hash.Label(), err)
	}
	listed := map[segment.ID]bool{}
	for _, source := range claimed {
		listed[source.Segment] = true
	}
	if len(claimed) != len(listed) || !maps.Equal(listed, indexed) {
		return rpc.ErrInvalid.With("the segments are not those of this payload")
	}
	return nil
}
