package releasestore

import (
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/selection/release"
)

// Forge visits a piece, and then an index and an anchor which say that this piece has the claimed contents.
func Forge(claimed release.Contents, piece []byte, visit func(segment.ID, *parcel.Parcel)) {
	encoded := index{[]reference{referenceTo(piece)}, claimed}.encode()
	visit(referenceTo(piece).segment(), asParcel(piece))
	visit(referenceTo(encoded).segment(), asParcel(encoded))
	visit(AnchorID(claimed.Hash()), asParcel(encodeAnchor(referenceTo(encoded))))
}
