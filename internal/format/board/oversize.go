package board

import "valmont.example/kestrel/event"

// A record of over event.MaxEventBytes is dead time, unless masked boards are what makes it so large. A feeder knows no
// masks, and may lack the room for such a record. It then leaves out the largest fragments, and names their boards:
//
//	| the other fragments | a stub for each fragment that is left out | zeros, to over event.MaxEventBytes |
//
// A stub is a fragment's head with the length 0.

// AppendStub appends the stub for a board's fragment.
func AppendStub(dst []byte, board uint16) []byte {
	return le.AppendUint32(le.AppendUint16(append(dst, event.Magic, event.Version), board), 0)
}

// Sift finds what is left of a record of so many bytes without the masked boards' fragments. It calls headAt for the
// event.HeadBytes at an offset, and keep for each span that is left, both at rising offsets. It reports whether the
// spans fit in an event, and are all that the other boards sent.
func Sift(bytes int, masked func(board int) bool, headAt func(at int) []byte, keep func(from, to int)) (fits bool) {
	kept, stubbed := 0, false
	for at := 0; at < bytes; {
		head := headAt(at)
		isHead, length := head[0] == event.Magic && head[1] == event.Version, int(le.Uint32(head[4:]))
		needed := !masked(int(le.Uint16(head[2:])))
		switch {
		case stubbed && le.Uint64(head) == 0:
			return true
		case isHead && length == 0 && needed:
			return false
		case isHead && length == 0:
			length, stubbed = event.HeadBytes, true
		case !isHead || length%8 != 0 || length > bytes-at: // the rest may be any board's
			length, needed = bytes-at, true
		}
		if needed {
			if kept += length; kept > event.MaxEventBytes {
				return false
			}
			keep(at, at+length)
		}
		at += length
	}
	return true
}
