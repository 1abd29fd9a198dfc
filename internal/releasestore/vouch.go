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
		if hash, isPayload := payloadOfIndex(encoded); isPayload && referenceTo(encoded) == toIndex && AnchorID(hash) == id {
			return nil
		}
	}
	return fmt.Errorf("no store shows the index of a payload whose anchor is %v", id)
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

// payloadOfIndex returns the hash of the payload that an index describes, if it describes one.
func payloadOfIndex(encoded []byte) (hash release.Hash, isPayload bool) {
	lines := bytes.TrimSuffix(encoded, []byte("\n"))
	sum, _, _ := bytes.Cut(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte(" ")) // the last line lists the only file
	hash = release.OfPayload(string(sum))
	_, err := decodeIndex(encoded, hash)
	return hash, err == nil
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
