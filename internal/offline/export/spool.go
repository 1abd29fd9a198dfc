package export

// A block that is to be joined into a file must wait for the blocks before it. If it is large, it waits on disk.

import (
	"errors"
	"os"

	"valmont.example/kestrel/internal/offline/destination"
)

// spool keeps pieces in order. The zero value has none.
type spool struct {
	pieces []spooled
	file   *os.File // it has no name, so a spool that is dropped leaves nothing
}

// spooled is a piece whose values may be in the spool's file.
type spooled struct {
	*piece
	sizes []int // of the columns' values there; nil if they are in memory
}

// add takes a piece. If toDisk, its values go to a file in dir.
func (s *spool) add(p *piece, toDisk bool, dir string) (err error) {
	if !toDisk {
		s.pieces = append(s.pieces, spooled{piece: p})
		return nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(dir, destination.PartialPrefix); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	sizes := make([]int, len(p.columns))
	for i := 0; i < len(sizes) && err == nil; i++ {
		sizes[i], err = s.file.Write(p.columns[i].data)
		p.columns[i].data = nil
	}
	s.pieces = append(s.pieces, spooled{p, sizes})
	return err
}

// drain gives each piece to write, and lets go of it.
func (s *spool) drain(write func(*piece) error) (err error) {
	if s.file != nil {
		defer func() { err = errors.Join(err, s.file.Close()) }()
	}
	var offset int64
	for i, p := range s.pieces {
		if s.pieces[i] = (spooled{}); p.sizes != nil {
			data := make([]byte, p.bytes)
			if _, err := s.file.ReadAt(data, offset); err != nil {
				return err
			}
			for column, size := range p.sizes {
				p.columns[column].data, data = data[:size], data[size:]
			}
			offset += p.bytes
		}
		if err := write(p.piece); err != nil {
			return err
		}
	}
	return nil
}
