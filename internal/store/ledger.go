package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/store/segfiles"
)

const (
	// newsGap is the least time between two calls to the ledger.
	newsGap = nodeapi.SyncPeriod / 4
	// mirrorGap replaces newsGap while the ledger is waiting for the store's mirror.
	mirrorGap = 20 * time.Millisecond
)

// reportToLedger keeps one StoreSync in flight. Nothing else in the store waits for it.
func (s *Store) reportToLedger(ctx context.Context) {
	defer s.mirrorFiles.close()
	for failing := false; ; {
		urgent, err := s.syncOnce(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, rpc.ErrConflict) && !failing:
			s.Log.Error("the ledger refuses the store, which keeps its data and takes no orders", "error", err)
		case err != nil && !failing:
			s.Log.Warn("an exchange with the ledger failed; carrying on", "error", err)
		}
		if failing = err != nil; urgent && !failing {
			s.Clock.Wait(ctx, s.until(mirrorGap), nil)
			continue
		}
		due := s.until(nodeapi.SyncPeriod) - newsGap/2
		for waited := time.Duration(0); waited == 0 || waited < due && (failing || !s.syncState.News()); {
			gap := s.until(newsGap)
			if !s.Clock.Wait(ctx, gap, nil) {
				return
			}
			waited += gap
		}
	}
}

// until is how long to wait for a period to pass. Stores that call in step all wait for its next multiple.
func (s *Store) until(period time.Duration) time.Duration {
	if s.CallsInStep {
		return s.Clock.UntilBeat(period)
	}
	return period
}

// syncOnce makes one call to the ledger, and reports whether the ledger is waiting for the next.
func (s *Store) syncOnce(ctx context.Context) (urgent bool, _ error) {
	asked, request := s.Clock.Now(), s.syncState.Request()
	request.Node, request.Boot, request.Ledger, request.Room = s.Node, s.Boot, s.ledger(), s.files.Room()
	request.Disk, request.OnRoot = s.Disk, s.OnRoot
	request.Place, request.DoubtfulNote, request.LeavesNoNote = s.Where, s.DoubtfulNote, s.LeavesNoNote
	if s.ledger() == "" {
		request.Elsewhere = s.Elsewhere
	}
	request.Mirror, request.Manifests = s.mirror.Report(), s.manifests
	orders, err := s.Ledger.StoreSync(ctx, request)
	if orders.Renumber != nil {
		s.Renumber(*orders.Renumber, orders.NewID)
	}
	if orders.Emptied && s.Dismissed != nil {
		s.Dismissed()
	}
	if err == nil && !orders.Held {
		err = s.belongTo(orders.Ledger)
	}
	if err != nil {
		return false, err
	}
	defer s.health.writes.begin()()
	if s.syncState.Apply(request, orders); !orders.Held {
		s.renewOrders(asked)
		if s.onProbation.Swap(false) && s.Accepted != nil {
			s.Accepted()
		}
	}
	err = errors.Join(s.serveManifests(orders), s.mirror.Apply(orders.Mirror))
	return orders.Mirror.Urgent() || len(s.manifests) > 0, err
}

// beginsNoSegment reports whether the store is retired, or is on probation.
func (s *Store) beginsNoSegment() bool {
	return s.syncState.Retired() || s.onProbation.Load()
}

// ledger is the ID of the ledger that the disk belongs to, if any.
func (s *Store) ledger() string { return *s.ledgerID.Load() }

// belongTo ties the store to the first ledger that answers, and refuses any other.
func (s *Store) belongTo(ledger string) error {
	switch own := s.ledger(); {
	case ledger == "" || own != "" && ledger != own:
		return rpc.ErrConflict.With("ledger %q answered a store of ledger %q", ledger, own)
	case own == "":
		if err := s.files.SetLedger(ledger); err != nil {
			return fmt.Errorf("recording the ledger's ID: %w", err)
		}
		s.ledgerID.Store(&ledger)
	}
	return nil
}

// describe reads the sheets of segments that must be offered with their IDs.
func (s *Store) describe(ctx context.Context) (err error) {
	for _, id := range s.syncState.ToDescribe() {
		err = errors.Join(err, s.inspect(ctx, id, ordered, func(r *segment.Reader) error {
			sheets, err := r.Sheets(segment.Everything)
			if err == nil {
				s.syncState.Described(id, segfiles.PartsOf(sheets))
			}
			return err
		}))
	}
	return err
}
