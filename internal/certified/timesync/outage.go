package timesync

import "time"

// HasOnlyOldOrigins reports whether groups with lifetime have stopped certifying, because the supervisor
// has long been down. A client does not poll the supervisor, so it then looks for newer origins.
func (s *Service) HasOnlyOldOrigins(lifetime time.Duration) bool {
	bounds, found := s.ChooseOrigin()
	isTooOld := found && bounds.IsTooOld(lifetime)
	if isTooOld && !s.isPeer {
		s.SuggestSurvey()
	}
	return isTooOld
}
