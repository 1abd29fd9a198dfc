package segfiles

import "valmont.example/kestrel/internal/format/segment"

// Inherited reports whether a buffer segment's parcels were on the disk when the store started, sealed or not.
func (s *Files) Inherited(id segment.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, inherited := s.inherited[id.Name]
	return id.Kind == segment.Buffer && inherited
}

// InheritedEpoch is the epoch that was noted for an inherited segment, or 0.
func (s *Files) InheritedEpoch(id segment.ID) uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inherited[id.Name]
}

// NoteEpoch takes the epoch that a segment's header has. Call it before the segment is offered.
func (s *Files) NoteEpoch(id segment.ID, epoch uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, inherited := s.inherited[id.Name]; inherited && id.Kind == segment.Buffer {
		s.inherited[id.Name] = epoch
	}
}

// Inherit makes the copy of a buffer segment that is about to be made count as inherited, as its original does.
func (s *Files) Inherit(id segment.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, already := s.inherited[id.Name]; !already {
		s.inherited[id.Name] = 0
	}
}

// inheritAs passes that on to the name under which the parcels are salvaged.
func (s *Files) inheritAs(old, name uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch, inherited := s.inherited[old]; inherited {
		s.inherited[name] = epoch
	}
}
