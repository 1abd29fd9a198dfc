package store

// While its place has no disk, a store listens on no port and writes no data. It only calls control, to ask whether the
// place is new, or to say that its disk is missing.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// vacantPeriod is how often a store with no disk looks at its place.
const vacantPeriod = nodeapi.SyncPeriod / 2

// heldDisk is a disk that this process has locked.
type heldDisk struct {
	label     disks.Label
	lock      *os.File
	placement Placement
}

// awaitDisk returns once the store's place has a disk with the store's number.
func (l *life) awaitDisk(ctx context.Context) (heldDisk, error) {
	for {
		answered := l.watchForHang(model.SilentAfter)
		l.noteMounts()
		held, err := l.takeDisk()
		answered()
		l.refused = err != nil && !errors.Is(err, disks.ErrBlank)
		switch {
		case err != nil && l.abandoned.Load():
		case err == nil && l.numberOf(held.label) == l.Node.Index:
			l.served = true
			return held, nil
		case err == nil:
			_ = held.lock.Close() // only locked
			err = l.startAs(l.numberOf(held.label))
		case errors.Is(err, disks.ErrBlank):
			err = l.considerBlank(ctx)
		default:
			err = l.reportMissing(ctx, err)
		}
		if err != nil {
			return heldDisk{}, err
		}
	}
}

// watchForHang reports the disk as hung unless answered is called in time. An open store watches its disk by itself.
func (l *life) watchForHang(patience time.Duration) (answered func()) {
	hung := l.Metrics.Gauge("disk_hung")
	timer := time.AfterFunc(patience, func() { hung.SetFlag(true) })
	return func() {
		timer.Stop()
		hung.SetFlag(false)
	}
}

// takeDisk locks the disk in the store's place, and makes sure that its label has a number.
func (l *life) takeDisk() (held heldDisk, err error) {
	folder := l.Place.Folder
	if _, err := disks.Read(folder); err != nil && !errors.Is(err, disks.ErrUnlabelled) {
		return held, err // without the lock, which would get in the way of a format
	}
	if noted, _ := siteversion.ReadNote(folder); noted.Version > siteversion.Spoken().Newest { // the folder has just been read
		return held, fmt.Errorf("%s is left as it is: %w", folder, siteversion.Spoken().Check(noted.Version))
	}
	if held.lock, err = disks.Lock(folder); err != nil {
		return held, err
	}
	if held.label, err = disks.Read(folder); errors.Is(err, disks.ErrUnlabelled) {
		held.label, err = l.upgrade()
	}
	if err == nil {
		err = l.Place.Check(held.label)
	}
	// A disk with another number is taken again under that number. To settle it twice would undo an operator's removal of its note.
	if err == nil && (held.label.Store == disks.Unnumbered || l.numberOf(held.label) == l.Node.Index) {
		held.placement = Settle(l.Place, held.label, l.Log)
	}
	if err == nil && held.label.Store == disks.Unnumbered {
		held.label, err = held.label.Renumber(folder, l.Node.Index)
	}
	if err != nil {
		_ = held.lock.Close() // only locked
	}
	return held, err
}

// upgrade labels a disk of an earlier version, whose folder had the store's name.
func (l *life) upgrade() (disks.Label, error) {
	folder := l.Place.Folder
	digits, named := strings.CutPrefix(filepath.Base(folder), "store-")
	number, err := strconv.ParseUint(digits, 10, 30)
	if !named || err != nil {
		return disks.Label{}, fmt.Errorf("%s has a store's data, but no label that says which store's. Serve it once from a folder that has the store's name, such as store-7", folder)
	}
	label, err := disks.Upgrade(folder, int(number))
	if err != nil {
		l.Log.Warn("cannot label the disk, so it is known only by its folder's name", "error", err)
		return disks.Label{Store: int(number)}, nil
	}
	return label, nil
}

// considerBlank formats a blank place if no disk can be missing from it.
func (l *life) considerBlank(ctx context.Context) error {
	gone := fmt.Errorf("%s has had a disk, and now has none that is formatted", l.Place.Folder)
	switch past := l.Place.Past(); {
	case l.served || past == disks.HadDisk:
		return l.reportMissing(ctx, gone)
	case past == disks.Unknown:
		orders, refusal, err := l.callVacant(ctx, nodeapi.SeemsNew)
		if errors.Is(refusal, nodeapi.ErrDiskMissing) {
			l.setMissing(gone)
		} else if errors.Is(refusal, rpc.ErrConflict) {
			l.hasLooked() // the answer to its heartbeat gives the reason
		}
		if err != nil {
			return err
		} else if !orders.Format {
			return l.rest(ctx)
		}
	}
	label, err := disks.Format(l.Place.Folder)
	if err != nil && !errors.Is(err, disks.ErrFormatted) {
		return l.reportMissing(ctx, err)
	}
	l.Log.Info("formatted", "folder", l.Place.Folder, "disk", label.ID)
	return nil
}

// reportMissing tells control once that the store has no disk to serve, so that repair begins at once.
func (l *life) reportMissing(ctx context.Context, cause error) error {
	l.setMissing(cause)
	if _, _, err := l.callVacant(ctx, nodeapi.DiskMissing); err != nil {
		return err
	}
	return l.rest(ctx)
}

// callVacant calls control. failure is the call's own error, and end is set if this life of the store must end.
func (l *life) callVacant(ctx context.Context, vacancy nodeapi.Vacancy) (_ nodeapi.StoreOrders, failure, end error) {
	sync := nodeapi.StoreSync{Node: l.Node, Boot: l.Boot, OnRoot: l.Place.OnRoot(), Vacancy: vacancy}
	if vacancy == nodeapi.SeemsNew {
		sync.Elsewhere = l.Place.DisksElsewhere()
	}
	orders, failure := l.Control.StoreSync(ctx, sync)
	if orders.Renumber != nil {
		end = l.startAs(*orders.Renumber)
	}
	return orders, failure, end
}

func (l *life) rest(ctx context.Context) error {
	pace.Sleep(ctx, pace.UntilBeat(vacantPeriod))
	return ctx.Err()
}

// setMissing publishes why the store has no disk, or with nil that it has one.
func (l *life) setMissing(cause error) {
	defer l.hasLooked()
	l.Metrics.Gauge("disk_missing").SetFlag(cause != nil)
	if cause == nil {
		l.missing.Store(nil)
	} else if last := l.missing.Swap(new(cause.Error())); last == nil || *last != cause.Error() {
		l.Log.Error("the store has no disk. Mount it, or mount a new one and give `kestrel disk format "+l.Place.Folder+"`", "cause", cause)
		if err := l.Place.NoteVacant(); err != nil {
			l.Log.Warn("cannot note on this machine that the store has no disk", "error", err)
		}
	}
}
