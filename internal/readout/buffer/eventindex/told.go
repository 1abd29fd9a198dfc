package eventindex

// Told says that dispatchers were told of the IDs below Until while at most so many changes of mask and of menu were known.
// It is saved with the releases, because the readout's orders are in another file, which may be older.
type Told struct {
	Masks, Menus uint32
	Until        uint64
}

// With returns what t and other say together.
func (t Told) With(other Told) Told {
	return Told{max(t.Masks, other.Masks), max(t.Menus, other.Menus), max(t.Until, other.Until)}
}
