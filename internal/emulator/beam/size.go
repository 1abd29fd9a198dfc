package beam

// Size is the length of the record that Emit gives for an event.
func (s *Source) Size(schedule Schedule, id uint64) int {
	if _, mine := s.spoils(id); mine || s.Sick(id) != nil {
		return len(s.Append(nil, 0, id, schedule.TimeOf(id)))
	}
	return len(s.blanks.record(s.pick(id)))
}
