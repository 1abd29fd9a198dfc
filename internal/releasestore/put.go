package releasestore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// piecesAtOnce is how many pieces are being written, or read, at a time.
	piecesAtOnce = 4
	// putRounds is how often Put writes the missing segments. It needs a further round only if a store fails meanwhile.
	putRounds = 4
	// reportWait is how long the stores get to report new segments to control, and reportPoll is how often Put asks.
	reportWait, reportPoll = 5 * time.Second, 100 * time.Millisecond
)

// Registrar is the part of control's API that Put needs. *userapi.Client implements it.
type Registrar interface {
	PutRelease(context.Context, userapi.NewRelease) (userapi.ReleaseReceipt, error)
}

// Stored is the outcome of a Put.
type Stored struct {
	model.Release
	// Replaces is the hash of the release that had the name until now, if there was another.
	Replaces string `json:"replaces,omitempty"`
	// SentBytes is how much had to be sent, because the stores did not have it.
	SentBytes int64 `json:"sent_bytes"`
}

// PutOnSite is Put for an operator, who reaches the site's stores over TLS.
func PutOnSite(ctx context.Context, control Registrar, s *site.Site, creds *credentials.Set, name string, sealed Local) (Stored, error) {
	stores := storeclient.ForReader(s, creds)
	defer stores.Close()
	return Put(ctx, control, stores, name, sealed)
}

// Put stores a release under a name, and returns once all of it is on two racks. It sends only the pieces that the
// stores lack, so it can be repeated after a failure. The client must have an operator's credentials.
func Put(ctx context.Context, control Registrar, stores *storeclient.Client, name string, sealed Local) (stored Stored, err error) {
	request := userapi.NewRelease{Name: name, Hash: string(sealed.Hash()), Contents: sealed.Encode()}
	if request.Manifest, err = sealed.Manifest(); err != nil {
		return stored, err
	}
	listed := map[segment.ID]bool{} // a piece can occur twice, as in a file that is full of zeros
	err = eachSegment(ctx, sealed, func(id segment.ID, _ []byte) {
		if !listed[id] {
			listed[id], request.Segments = true, append(request.Segments, id)
		}
	})
	var written time.Time
	for round := 0; err == nil; {
		var receipt userapi.ReleaseReceipt
		switch receipt, err = control.PutRelease(ctx, request); {
		case err != nil:
		case receipt.Stored != nil:
			stored.Release, stored.Replaces = *receipt.Stored, receipt.Replaces
			return stored, nil
		case time.Since(written) < reportWait:
			pace.Sleep(ctx, reportPoll)
		case round == putRounds:
			err = rpc.ErrNotReady.With("%d of its segments are still not on two racks; `kestrel status` names the stores that are in trouble", len(receipt.Missing))
		default:
			var sent int64
			sent, err = writeMissing(ctx, stores, sealed, receipt)
			round, written, stored.SentBytes = round+1, time.Now(), stored.SentBytes+sent
		}
	}
	return stored, err
}

// writeMissing writes the segments that a receipt lists, each to two racks.
func writeMissing(ctx context.Context, stores *storeclient.Client, sealed Local, receipt userapi.ReleaseReceipt) (sent int64, _ error) {
	stores.SetLedger(receipt.Ledger)
	stores.SetStores(receipt.Stores)
	missing := map[segment.ID]bool{}
	for _, id := range receipt.Missing {
		missing[id] = true
	}
	writers, writing := errgroup.WithContext(ctx)
	writers.SetLimit(piecesAtOnce)
	var underWay sync.WaitGroup
	anchor := AnchorID(sealed.Hash())
	unread := eachSegment(writing, sealed, func(id segment.ID, data []byte) {
		if missing[id] {
			if id == anchor { // a store may read all the rest before it takes this
				underWay.Wait()
			}
			underWay.Add(1)
			missing[id], sent = false, sent+int64(len(data))
			writers.Go(func() error {
				defer underWay.Done()
				var check time.Duration
				if sealed.IsPayload() && id == anchor {
					check = checkWait(sealed.Contents)
				}
				_, _, err := stores.PutChecked(writing, id.Kind, id.Name, check, func(add func(*parcel.Parcel) error) error { return add(asParcel(data)) })
				return err
			})
		}
	})
	if err := writers.Wait(); err != nil && ctx.Err() == nil {
		if errors.Is(err, storewire.Full) && sealed.IsPayload() {
			err = fmt.Errorf("%w (once releases and payloads fill a quarter of a disk, only an operator may store more there)", err)
		}
		return sent, rpc.ErrNotReady.With("the stores did not take %s: %v", sealed.Hash().Label(), err)
	}
	return sent, unread
}

// eachSegment reads a release from its author's folder, and calls visit with the contents of each of its segments: the
// pieces, then the index, and last the anchor. It fails before the index if a file has changed since it was sealed, so
// an anchor never points to anything but the release that it is named after.
func eachSegment(ctx context.Context, sealed Local, visit func(id segment.ID, data []byte)) error {
	files := &sealedFiles{sealed: sealed, left: sealed.Contents}
	defer files.close()
	x := index{contents: sealed.Contents}
	for _, length := range cut(sealed.Contents) {
		data := make([]byte, length)
		if _, err := io.ReadFull(files, data); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		piece := referenceTo(data)
		x.pieces = append(x.pieces, piece)
		visit(piece.segment(), data)
	}
	if _, err := io.Copy(io.Discard, files); err != nil { // which checks the last file
		return err
	}
	encoded := x.encode()
	toIndex := referenceTo(encoded)
	visit(toIndex.segment(), encoded)
	visit(AnchorID(sealed.Hash()), encodeAnchor(toIndex))
	return nil
}

// sealedFiles reads files of a release one after another, and checks each one's hash at its end.
type sealedFiles struct {
	sealed Local
	left   release.Contents
	file   io.ReadCloser // the first of left, once it has been opened
	sum    hash.Hash
}

func (s *sealedFiles) Read(p []byte) (n int, err error) {
	if len(s.left) == 0 {
		return 0, io.EOF
	}
	f := s.left[0]
	if s.file == nil {
		file, err := s.sealed.Open(f)
		if err != nil {
			return 0, err
		}
		s.file, s.sum = file, sha256.New()
	}
	if n, err = io.TeeReader(s.file, s.sum).Read(p); err != io.EOF {
		return n, err
	}
	if hex.EncodeToString(s.sum.Sum(nil)) != string(f.Hash) {
		return 0, fmt.Errorf("%s has changed while the release was being stored", f.Path)
	}
	s.close()
	s.left = s.left[1:]
	return n, nil
}

func (s *sealedFiles) close() {
	if s.file != nil {
		_ = s.file.Close() // it was only read
		s.file = nil
	}
}
