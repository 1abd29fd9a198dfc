package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// A hash stands in for the algorithms.

var plainMenus = []model.Menu{
	{Version: "a", Streams: []string{"protected", "low"}, Levels: 4},
	{Version: "b", Streams: []string{"protected", "low"}, Levels: 4},
	{Version: "c", Streams: []string{"protected", "low"}, Levels: 2},
}

// movedMenu is a menu with the same stage one, whose stage two saves the parked events that the other rejects.
func movedMenu(version string) string { return strings.ToUpper(version) }

// stageOneOf is the menu that the dispatcher stamped on an event that was decided under this one.
func stageOneOf(version string) string { return strings.ToLower(conditions.AsParked(version)) }

func isMoved(version string) bool { return conditions.AsParked(version) != stageOneOf(version) }

const fragmentBytes = event.HeadBytes + 8 + event.TailBytes

func appendFragment(dst []byte, board int, fill ids.Fill, id uint64) []byte {
	var payload [8]byte
	binary.LittleEndian.PutUint64(payload[:], id)
	return event.AppendFragment(dst, uint16(board), uint32(fill), id, 0, payload[:])
}

func hashOf(fill ids.Fill, id uint64, menu string) uint64 {
	return rand.NewPCG(id, uint64(fill)<<8|uint64(stageOneOf(menu)[0])).Uint64()
}

// decision is an event's one right outcome under a setting, were it built whole.
func decision(fill ids.Fill, id uint64, s parcel.Setting) parcel.Outcome {
	hash := hashOf(fill, id, s.Menu)
	return alsoSummarised(plainDecision(fill, id, s, hash), hash, s.Menu)
}

// plainDecision is the outcome of the lines whose streams save whole events.
func plainDecision(fill ids.Fill, id uint64, s parcel.Setting, hash uint64) parcel.Outcome {
	kind := hash % 8
	if isMoved(s.Menu) && (kind == 0 || kind == 2) {
		kind = 2 - kind
	}
	switch {
	case kind != 0 && kind != 2 && !examinesLow(fill, id, s):
		return parcel.Outcome{Reason: parcel.Stage1, Unexamined: parcel.SetOfWord(2)}
	case kind == 0:
		return parcel.Outcome{Reason: parcel.Saved, Passed: parcel.SetOfWord(1), Fired: parcel.SetOfWord(1), Streams: parcel.SetOfWord(1)}
	case kind == 1 && hash>>8%(1<<s.Level) == 0:
		return parcel.Outcome{Reason: parcel.Saved, Passed: parcel.SetOfWord(2), Fired: parcel.SetOfWord(2), Streams: parcel.SetOfWord(2)}
	case kind == 1:
		return parcel.Outcome{Reason: parcel.Prescaled, Passed: parcel.SetOfWord(2), Streams: parcel.SetOfWord(2)}
	case kind == 2:
		return parcel.Outcome{Reason: parcel.Stage2, Passed: parcel.SetOfWord(1)}
	}
	return parcel.Outcome{Reason: parcel.Stage1}
}

// examinesLow reports whether the low-priority line runs.
func examinesLow(fill ids.Fill, id uint64, s parcel.Setting) bool {
	return !s.Early || hashOf(fill, id, s.Menu)>>8%(1<<s.Level) == 0
}

// stageOne leaves Unjudged what it cannot reject on a part of the event.
func stageOne(fill ids.Fill, id uint64, s parcel.Setting, partly bool) parcel.Outcome {
	full := decision(fill, id, s)
	switch kept := full.Reason == parcel.Saved || full.Reason == parcel.Stage2 || full.Reason == parcel.Summarised; {
	case partly && (kept || hashOf(fill, id, s.Menu)%8 == 3):
		return parcel.Outcome{}
	case kept:
		return parcel.Outcome{Reason: parcel.Parked, Passed: full.Passed}
	}
	full.Partly = partly
	return full
}

// asIfWhole is an outcome without the mark of how it was reached.
func asIfWhole(o parcel.Outcome) parcel.Outcome {
	o.Partly = false
	return o
}
