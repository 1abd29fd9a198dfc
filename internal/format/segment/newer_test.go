package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

func wantNewer(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, ErrNewer) || errors.Is(err, ErrDamaged) {
		t.Errorf("%s gives %v", what, err)
	}
}

// rewriteRecord changes the record at an offset of a file, and leaves its checksums right.
func rewriteRecord(id ID, file []byte, at int, change func(h *head, payload []byte)) []byte {
	file, mark := slices.Clone(file), stamp(id.Name, int64(at))
	h, _ := parseHead(file[at:], mark)
	record := file[at : at+h.recordBytes()]
	change(&h, record[HeadBytes:])
	finishRecord(record, h.typ, h.value)
	toggle(record, mark)
	return file
}

func TestARecordOfANewTypeIsNoDamage(t *testing.T) {
	id, old := seal(t, sample(100))
	file := rewriteRecord(id, old, HeaderBytes, func(h *head, _ []byte) { h.typ = lastRecord + 1 })
	r := reader(id, file, file)
	r.OnDamage = func(int) { t.Error("a copy is blamed") }
	wantNewer(t, "a scrub", r.Verify())
	wantNewer(t, "reading the events", r.Scan(nil, func(ids.Fill, parcel.Stored) error { return nil }))
	_, err := r.Spoiled(100)
	wantNewer(t, "a survey of the damage", err)
	wantNewer(t, "mending a damaged copy", reader(id, flipped(file, HeaderBytes+9), file).Verify())
	wantNewer(t, "a salvage", Salvage(id.Name, file).Newer)
	_, _, err = build(appendRecord(nil, lastRecord+1, 0, nil), 100)
	wantNewer(t, "a write", err)
}

func TestASheetOfALaterVersionIsNoDamage(t *testing.T) {
	parcels := sample(100)
	sheet := parcels[0].Sheet.Append(nil)
	newer := slices.Clone(sheet[:len(sheet)-4])
	newer[len("KSHT")] = 200
	newer = le.AppendUint32(newer, checksum(newer))

	id, file := seal(t, parcels)
	trailer := file[len(file)-HeadBytes:]
	sheetsAt := len(file) - 3*HeadBytes - int(le.Uint32(trailer[8:])+le.Uint32(trailer[12:]))
	file = rewriteRecord(id, file, sheetsAt, func(_ *head, payload []byte) { copy(payload[bytes.Index(payload, sheet):], newer) })
	_, err := reader(id, file).Sheets(Everything)
	wantNewer(t, "reading the sheets", err)
	_, err = reader(id, file).Spoiled(100)
	wantNewer(t, "a survey of the damage", err)
	_, _, err = build(appendRecord(nil, sheetRecord, 0, newer), 100)
	wantNewer(t, "a write", err)
}
