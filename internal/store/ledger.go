package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/shelf"
	"valmont.example/kestrel/internal/util/pace"
)

// newsGap is the least time between two calls to the ledger.
const newsGap = api.SyncPeriod / 4

// reportToLedger keeps one StoreSync in flight. Nothing else in the store waits for it.
func (s *Store) reportToLedger(ctx context.Context) {
	for failing := false; ; {
		err := s.syncOnce(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, api.ErrConflict) && !failing:
			s.Log.Error("this disk belongs to another ledger, so the store keeps its data and takes no orders", "error", err)
		case err != nil && !failing:
			s.Log.Warn("the ledger takes no report; carrying on", "error", err)
		}
		failing = err != nil
		for waited := time.Duration(0); waited == 0 || waited < api.SyncPeriod && (failing || !s.account.News()); waited += newsGap {
			if !pace.Sleep(ctx, newsGap) {
				return
			}
		}
	}
}

func (s *Store) syncOnce(ctx context.Context) error {
	request := s.account.Request()
	request.Node, request.Boot, request.Ledger, request.Room = s.Node, s.Boot, s.ledgerID, s.shelf.Room()
	orders, err := s.Ledger.StoreSync(ctx, request)
	switch {
	case err != nil:
		return err
	case orders.Ledger == "" || s.ledgerID != "" && orders.Ledger != s.ledgerID:
		return api.ErrConflict.With("ledger %q answered a store of ledger %q", orders.Ledger, s.ledgerID)
	case s.ledgerID == "":
		if err := s.shelf.SetLedger(orders.Ledger); err != nil {
			return fmt.Errorf("recording the ledger's ID: %w", err)
		}
		s.ledgerID = orders.Ledger
	}
	s.account.Apply(request, orders)
	return nil
}

// deleteDoomed removes one file at a time, since an unlink can stall the disk.
func (s *Store) deleteDoomed(ctx context.Context) (err error) {
	for _, id := range s.account.ToDelete() {
		if ctx.Err() == nil {
			err = errors.Join(err, s.shelf.Delete(id, s.account.Doomed))
		}
	}
	return err
}

// describe reads the sheets of segments from before the start, so that they can be offered.
func (s *Store) describe(ctx context.Context) (err error) {
	for _, id := range s.account.ToDescribe() {
		err = errors.Join(err, s.inspect(ctx, id, s.throttle.repairRead, func(r *segment.Reader) error {
			parts, err := shelf.Parts(r)
			if err == nil {
				s.account.Described(id, parts)
			}
			return err
		}))
	}
	return err
}
