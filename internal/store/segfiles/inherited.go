package segfiles

import "valmont.example/kestrel/internal/format/segment"

// Inherited reports whether a buffer segment's parcels were on the disk when the store started, sealed or not.
func (s *Files) Inherited(id segment.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return id.Kind == segment.Buffer && s.inherited[id.Name]
}

// Inherit makes the copy of a buffer segment that is about to be made count as inherited, as its original does.
func (s *Files) Inherit(id segment.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inherited[id.Name] = true
}

// inheritAs passes that on to the name under which the parcels are salvaged.
func (s *Files) inheritAs(old, name uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inherited[old] {
		s.inherited[name] = true
	}
}
