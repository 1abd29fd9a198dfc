package raw

import (
	"bytes"
	"os"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
)

func example() (Front, []parcel.Stored) {
	f := Front{
		Header: Header{Summary: archive.Summary{Run: 7, Block: 3, First: 90, Last: "119", Menu: "0123abcd", Level: 1}, Stream: "muons", Boards: 2},
		Menu:   []byte("name: example\n"),
		Sheet:  parcel.Sheet{Fill: 7, Block: 3, Setting: parcel.Setting{Menu: "0123abcd", Level: 1}},
	}
	var events []parcel.Stored
	for _, id := range []uint64{100, 101, 110} {
		f.Sheet.Add(parcel.Verdict{Range: ids.One(id), Outcome: parcel.Outcome{Reason: parcel.Saved, Passed: parcel.SetOfWord(3), Fired: parcel.SetOfWord(1), Streams: parcel.SetOfWord(1)}, Held: true})
		data := event.AppendFragment(nil, 0, 7, id, 3e9, []byte("board 0."))
		events = append(events, parcel.Stored{ID: id, Data: event.AppendFragment(data, 1, 7, id, 3e9, []byte("board 1."))})
	}
	return f, events
}

func write(front Front, events []parcel.Stored) ([]byte, error) {
	var file bytes.Buffer
	err := Write(&file, front, func(add func(parcel.Stored) error) error {
		for _, e := range events {
			if err := add(e); err != nil {
				return err
			}
		}
		return nil
	})
	return file.Bytes(), err
}

func read(file []byte) (front Front, events []parcel.Stored, err error) {
	r, err := NewReader(bytes.NewReader(file))
	if err != nil {
		return front, nil, err
	}
	err = r.Events(func(e parcel.Stored) error {
		events = append(events, parcel.Stored{ID: e.ID, Data: slices.Clone(e.Data)})
		return nil
	})
	return r.Front, events, err
}

func golden(t testing.TB) []byte {
	file, err := os.ReadFile("testdata/v1.raw")
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestGoldenAndFreshFilesRead(t *testing.T) {
	wantFront, wantEvents := example()
	fresh, err := write(wantFront, wantEvents)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{golden(t), fresh} {
		if front, events, err := read(file); err != nil || !reflect.DeepEqual(front, wantFront) || !reflect.DeepEqual(events, wantEvents) {
			t.Errorf("read %+v, %v, %v", front, events, err)
		}
	}
}

func TestDamageIsNoticed(t *testing.T) {
	file := golden(t)
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 4
		for _, bad := range [][]byte{flipped, file[:i], slices.Concat(file, file[i:])} {
			if _, _, err := read(bad); err == nil {
				t.Fatalf("a change at byte %d went unnoticed", i)
			}
		}
	}
}

func TestWriteWantsTheSheetsEvents(t *testing.T) {
	front, e := example()
	for _, events := range [][]parcel.Stored{e[:2], e[1:], {e[0], e[0], e[1], e[2]}, {e[1], e[0], e[2]}} {
		if _, err := write(front, events); err == nil {
			t.Errorf("wrote %d events, from ID %d", len(events), events[0].ID)
		}
	}
}

// FuzzRead tries its input as a file, and as the records of one, with good checksums.
func FuzzRead(f *testing.F) {
	front, events := example()
	f.Add(golden(f), front.Sheet.Append(nil), events[0].Data)
	f.Add([]byte(`{"run":7,"block":3,"menu":"0123abcd","prescale_level":1,"boards":2}`), front.Sheet.Append(nil), little.AppendUint64(nil, 100))
	f.Fuzz(func(t *testing.T, header, sheet, payload []byte) {
		framed := bytes.NewBuffer(little.AppendUint32([]byte(magic), version))
		for _, record := range [][]byte{header, nil, sheet, payload} {
			if err := writeRecord(framed, nil, record); err != nil {
				t.Fatal(err)
			}
		}
		for _, file := range [][]byte{header, framed.Bytes()} {
			if front, events, err := read(file); err == nil && front.Sheet.IDs().Len() != uint64(len(events)) {
				t.Errorf("accepted %d events under %+v", len(events), front.Sheet)
			}
		}
	})
}
