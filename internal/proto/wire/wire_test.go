package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

var (
	slice   = ids.Range{First: 1 << 40, End: 1<<40 + 200}
	release = NewRelease(9, ids.Of(slice), ids.Of(ids.One(3)))
	grant   = Grant{Term: 1 << 41, Fill: 3, Events: ids.Of(slice), FirstBoard: 4, Boards: 2, WantHash: true, HoldSpill: true, Pack: true, Release: release}
	piece   = Piece{Answer: Released, Bytes: 64, PackedBytes: 48, Hash: 1<<64 - 1, Gone: ids.Of(slice), Index: []uint32{64, 0, 1<<32 - 1}}
	setting = parcel.Setting{Menu: "version", Level: 3, Early: true, Masked: parcel.SetOf(2, 400)}
	assign  = Assign{Attempt: 7, Range: slice, Block: 12, Setting: setting, Skip: []int{0, 9}, Dead: true, Age: time.Second, ParkAfter: 5, HoldSpill: true, Release: release}
	result  = Result{Attempt: 7, Ending: TooLarge, Bytes: 5, Fetching: 2, Judging: 6, Waited: 1, ParkedBytes: 7, ProtectedBytes: 3, Writing: 8, Busy: 9, JudgingCPU: 10, Slowest: 11, Unjudged: 4, Released: ids.Of(slice), GivenUp: ids.Of(ids.One(3)), Incomplete: ids.Of(ids.One(5)), DeadTime: ids.Of(ids.One(6))}
	report  = Report{Credit: 3, BufferFill: 0.25, BufferBytes: 1 << 55, Busy: 12, Recent: Rung{5, true, parcel.SetOf(20, 21)}, RecentLastShare: 0.5, Menus: []MenuCosts{{"a", []LevelCost{{1, 1}, {0.5, 0.75}}, parcel.SetOf(3, 90)}, {Menu: "none"}}, Progress: []Progress{{Attempt: 4, Stage: Judging, Bytes: 8, Judged: 9}}, Laggards: []Laggard{{7, 80, 2.5}}, Results: []Result{result}}
)

var handover = Handover{Open: []Kept{{assign, 5}, {assign, 6}}, Durable: []Kept{{assign, time.Second}}}

func decodePiece(body []byte) (p Piece, err error) { return p, p.Decode(body) }

func roundTrip[T any](t *testing.T, want T, frame []byte, kind Kind, decode func([]byte) (T, error)) {
	t.Helper()
	body, err := NewReader(bytes.NewReader(frame)).Expect(kind)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := decode(body); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, _, err := NewReader(bytes.NewReader(damaged)).Next(); err == nil {
			t.Fatalf("a frame of kind %d passed with bit %d flipped", kind, bit)
		}
	}
}

func TestMessagesArriveIntactOrNotAtAll(t *testing.T) {
	roundTrip(t, grant, grant.Append(nil), KindGrant, DecodeGrant)
	for _, ranges := range []int{1, 100} {
		spare := slices.Repeat(ids.Set{{First: 1, End: 2}}, ranges)
		roundTrip(t, grant, grant.Append(nil), KindGrant, func(body []byte) (Grant, error) { return DecodeGrantReusing(body, spare) })
	}
	roundTrip(t, piece, piece.Append(nil), KindPiece, decodePiece)
	roundTrip(t, assign, assign.Append(nil), KindAssign, DecodeAssign)
	roundTrip(t, report, report.Append(nil), KindReport, DecodeReport)
	roundTrip(t, handover, handover.Append(nil), KindHandover, DecodeHandover)
}

func FuzzBodies(f *testing.F) {
	for _, frame := range [][]byte{grant.Append(nil), piece.Append(nil), assign.Append(nil), report.Append(nil), handover.Append(nil)} {
		f.Add(frame)
		f.Add(frame[headBytes : len(frame)-sumBytes])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, body, err := NewReader(bytes.NewReader(data)).Next(); err == nil && len(body) > len(data) {
			t.Error("a body is longer than its frame")
		}
		if g, err := DecodeGrant(data); err == nil && g.Events.Len() > MaxSliceEvents {
			t.Errorf("a grant passes its limits: %+v", g)
		}
		if a, err := DecodeAssign(data); err == nil && (a.Range.Empty() || a.Range.Len() > MaxSliceEvents) {
			t.Errorf("an assignment passes its limits: %+v", a)
		}
		if p, err := decodePiece(data); err == nil && (len(p.Index) > MaxSliceEvents || p.Bytes < 0) {
			t.Errorf("a piece passes its limits: %+v", p)
		}
		if h, err := DecodeHandover(data); err == nil && len(h.Open)+len(h.Durable) > len(data) {
			t.Errorf("a handover passes its limits: %+v", h)
		}
		if r, err := DecodeReport(data); err == nil && (r.Credit < 0 || len(r.Progress) > len(data)) {
			t.Errorf("a report passes its limits: %+v", r)
		}
	})
}
