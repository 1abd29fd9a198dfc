package releasestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// locateWait is how long control gets to say which stores have a release. Without it, the stores are asked.
	locateWait = time.Second
	// farmRequestBytes is the most that a farm node asks of a store at a time. A store serves its readers in turn, and
	// the whole farm fetches a new release at once, so larger requests would keep stage two's reads waiting.
	farmRequestBytes = 64 << 10
	// farmPatience is how long a farm node keeps trying to read one segment. It outlasts a store's restart.
	farmPatience = 30 * time.Second
	// userPatience is the same for a user's command.
	userPatience = 2 * time.Second
)

// Locator is the part of control's API that tells where a release is. *userapi.Client implements it.
type Locator interface {
	Release(ctx context.Context, nameOrHash string) (userapi.LocatedRelease, error)
}

// FromStores is the Origin of a user's command that reads a site. The Locator may be nil.
func FromStores(control Locator, stores *storeclient.Client) Origin {
	return storesOrigin{control: control, stores: stores, readers: piecesAtOnce, requestBytes: maxPieceBytes, patience: userPatience}.download
}

// FromStoresUnderBeam is the Origin of a farm node. It has only one small request under way at a time. It is the only
// Origin that reads the stores and suits a cache with a Share.
func FromStoresUnderBeam(control Locator, stores *storeclient.Client) Origin {
	return storesOrigin{control: control, stores: stores, readers: 1, requestBytes: farmRequestBytes, patience: farmPatience}.download
}

type storesOrigin struct {
	control      Locator
	stores       *storeclient.Client
	readers      int
	requestBytes int
	patience     time.Duration

	holders map[segment.ID][]string // as control gave them, for one download
}

func (o storesOrigin) download(ctx context.Context, hash release.Hash, into *Draft) error {
	o.holders = o.locate(ctx, hash)
	x, err := o.readIndex(ctx, hash)
	if err == nil {
		err = into.begin(ctx, x.contents)
	}
	if err != nil {
		return err
	}
	lengths := make([]int64, len(x.pieces))
	for i, piece := range x.pieces {
		lengths[i] = piece.Bytes
	}
	extents := extentsOf(x.contents, lengths)
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(o.readers)
	for _, i := range rand.Perm(len(x.pieces)) { // so that nodes which start together do not all ask the same stores
		if slices.ContainsFunc(extents[i], func(e extent) bool { return into.lacks(e.file) }) {
			readers.Go(func() error { return o.copyPiece(ctx, x.pieces[i], extents[i], into) })
		}
	}
	return readers.Wait()
}

// locate asks control which stores have each segment. The result is empty if control does not answer in time.
func (o storesOrigin) locate(ctx context.Context, hash release.Hash) map[segment.ID][]string {
	if o.control == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateWait)
	defer cancel()
	located, _ := o.control.Release(ctx, string(hash))
	holders := map[segment.ID][]string{}
	for _, source := range located.Sources {
		rand.Shuffle(len(source.Stores), func(i, j int) { source.Stores[i], source.Stores[j] = source.Stores[j], source.Stores[i] })
		holders[source.Segment] = source.Stores
	}
	return holders
}

func (o storesOrigin) readIndex(ctx context.Context, hash release.Hash) (index, error) {
	anchor, err := o.read(ctx, AnchorID(hash))
	if err != nil {
		return index{}, err
	}
	toIndex, err := decodeAnchor(anchor)
	if err != nil {
		return index{}, err
	}
	encoded, err := o.read(ctx, toIndex.segment())
	if err != nil {
		return index{}, err
	}
	return decodeIndex(encoded, hash)
}

func (o storesOrigin) copyPiece(ctx context.Context, piece reference, extents []extent, into *Draft) error {
	data, err := o.read(ctx, piece.segment()) // its hash is not checked here, since every file's is checked at the end
	if err != nil {
		return err
	} else if int64(len(data)) != piece.Bytes {
		return fmt.Errorf("%v: %w", piece.segment(), release.ErrDamaged)
	}
	for _, e := range extents {
		if into.lacks(e.file) {
			if err := into.writeAt(e.file, data[:e.bytes], e.offset); err != nil {
				return err
			}
		}
		data = data[e.bytes:]
	}
	return into.rests.take(ctx)
}

// read returns the data of a segment. It tries again, with growing pauses, until its patience is over.
func (o storesOrigin) read(ctx context.Context, id segment.ID) ([]byte, error) {
	if data, err := o.readFrom(ctx, id, o.holders[id]); err == nil {
		return data, nil
	}
	giveUp := time.Now().Add(o.patience)
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		data, err := o.readFrom(ctx, id, o.stores.Find(ctx, id))
		if holders, listed := o.holders[id]; err != nil && listed && len(holders) == 0 {
			return nil, fmt.Errorf("%v: %w", id, ErrLost)
		} else if err == nil || time.Now().After(giveUp) {
			return data, err
		} else if !pace.Sleep(ctx, pause/2+rand.N(pause)) {
			return nil, ctx.Err()
		}
	}
}

// ErrLost means that control knows of no copy of some segment of a release, and that the stores could not give it either.
var ErrLost = errors.New("the stores have lost this part; store it again with `kestrel release put`, or `kestrel conditions put` for a payload")

func (o storesOrigin) readFrom(ctx context.Context, id segment.ID, stores []string) (data []byte, _ error) {
	if len(stores) == 0 {
		return nil, fmt.Errorf("no store that answers has %v: %w", id, storeclient.ErrUnanswered)
	}
	data = make([]byte, 0, min(max(id.Bytes, 0), maxPieceBytes))
	err := o.stores.Read(ctx, id, stores, func(r *segment.Reader) error {
		for i, remote := range r.Copies {
			r.Copies[i] = smallReads{remote, o.requestBytes}
		}
		return r.Scan(nil, func(_ ids.Fill, record parcel.Stored) error {
			data = append(data, record.Data...)
			return nil
		})
	})
	return data, err
}

// smallReads divides each read of a file into reads of a bounded size.
type smallReads struct {
	file  io.ReaderAt
	bytes int
}

func (s smallReads) ReadAt(p []byte, offset int64) (done int, _ error) {
	for part := range slices.Chunk(p, s.bytes) {
		n, err := s.file.ReadAt(part, offset+int64(done))
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}
