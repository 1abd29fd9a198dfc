package releasestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
)

// A calibrator writes payloads' segments to the stores, and those have the same kind as releases' segments. Everybody
// takes files of one name for copies of each other. So a store must not let a calibrator choose the name.

const (
	// MaxPayloadRecordsBytes bounds the records of one segment of a payload.
	MaxPayloadRecordsBytes = maxPieceBytes + recordBytes
	// askWait is how long the stores get to show their copies of an anchor and its index.
	askWait = 3 * time.Second
)

// CheckPayloadSegment fails unless the records that a writer has sent are a part of a payload, and id is their ID.
// listStores is called only for an anchor, whose ID follows from the index that it points to.
func CheckPayloadSegment(ctx context.Context, id segment.ID, records []byte, client *storeclient.Client, listStores func(context.Context) ([]site.Node, error)) error {
	data, err := dataOf(id, records)
	if err != nil || referenceTo(data).segment() == id {
		return err
	}
	toIndex, err := decodeAnchor(data)
	if err != nil || toIndex.SegmentBytes > MaxPayloadRecordsBytes {
		return fmt.Errorf("%v is not named after its bytes", id)
	}
	stores, err := listStores(ctx)
	if err != nil {
		return err
	}
	client.Know(stores)
	copies := readEverywhere(ctx, client, stores, id, toIndex.segment())
	if slices.ContainsFunc(copies[id], func(other []byte) bool { return !bytes.Equal(other, data) }) {
		return fmt.Errorf("the stores have %v with other bytes", id)
	}
	for _, encoded := range copies[toIndex.segment()] {
		if x, isPayload := payloadIndex(encoded); isPayload && referenceTo(encoded) == toIndex && AnchorID(x.contents.Hash()) == id {
			return checkPieces(ctx, x, data, client)
		}
	}
	return fmt.Errorf("no store shows the index of a payload whose anchor is %v", id)
}

// checkWait is how long a store gets to read a whole payload from the others.
func checkWait(contents release.Contents) time.Duration {
	const leastBytesPerSecond = 4 << 20
	return 2*askWait + time.Duration(TotalBytes(contents)/leastBytesPerSecond)*time.Second
}

// checkPieces fails unless an index's pieces make up its payload, and anchor is just what Put would write for that.
func checkPieces(ctx context.Context, x index, anchor []byte, client *storeclient.Client) error {
	if TotalBytes(x.contents) > conditions.MaxPayloadBytes {
		return errors.New("the payload is too large")
	}
	ctx, cancel := context.WithTimeout(ctx, checkWait(x.contents))
	defer cancel()
	origin, left := storesOrigin{stores: client, requestBytes: maxPieceBytes, patience: userPatience}, x.pieces
	var piece bytes.Reader
	pieces := readerFunc(func(p []byte) (int, error) {
		for ; piece.Len() == 0 && len(left) > 0; left = left[1:] {
			data, err := origin.read(ctx, left[0].segment())
			if err != nil {
				return 0, err
			}
			piece.Reset(data)
		}
		return piece.Read(p)
	})
	var last []byte
	payload := Local{x.contents, func(release.File) (io.ReadCloser, error) { return io.NopCloser(pieces), nil }}
	if err := eachSegment(ctx, payload, func(_ segment.ID, data []byte) { last = data }); err != nil || !bytes.Equal(last, anchor) {
		return errors.Join(fmt.Errorf("the stored pieces do not make up %s", payload.Hash().Label()), err)
	}
	return nil
}

// dataOf returns the data in a segment's records, which must be just those that Put would send.
func dataOf(id segment.ID, records []byte) (data []byte, _ error) {
	builder, stamped := segment.NewBuilder(id.Kind, id.Name), bytes.Clone(records)
	if _, err := builder.Feed(stamped); err != nil {
		return nil, err
	}
	file := slices.Concat(segment.AppendHeader(nil, id.Kind, id.Name), stamped[:builder.Committed()-segment.HeaderBytes], builder.Tail())
	reader := segment.Reader{ID: id, Copies: []io.ReaderAt{bytes.NewReader(file)}}
	err := reader.Scan(nil, func(_ ids.Fill, record parcel.Stored) error {
		data = append(data, record.Data...)
		return nil
	})
	if err == nil && !bytes.Equal(records, segment.AppendEnd(segment.AppendParcel(nil, asParcel(data)))) {
		err = errors.New("the records are not laid out as those of a payload")
	}
	return data, err
}

// payloadIndex decodes an index, if it describes a payload.
func payloadIndex(encoded []byte) (_ index, isPayload bool) {
	lines := bytes.TrimSuffix(encoded, []byte("\n"))
	sum, _, _ := bytes.Cut(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte(" ")) // the last line lists the only file
	x, err := decodeIndex(encoded, release.OfPayload(string(sum)))
	return x, err == nil
}

// readEverywhere returns the data of each intact copy of the segments, from those stores that answer in time.
func readEverywhere(ctx context.Context, client *storeclient.Client, stores []site.Node, segments ...segment.ID) map[segment.ID][][]byte {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var (
		origin = storesOrigin{stores: client, requestBytes: farmRequestBytes}
		asking sync.WaitGroup
		mu     sync.Mutex
		copies = map[segment.ID][][]byte{}
	)
	for _, store := range stores {
		asking.Go(func() {
			for _, id := range segments {
				if data, err := origin.readFrom(ctx, id, []string{store.Name()}); err == nil {
					mu.Lock()
					copies[id] = append(copies[id], data)
					mu.Unlock()
				}
			}
		})
	}
	asking.Wait()
	return copies
}
