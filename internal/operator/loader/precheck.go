package loader

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
)

// checkBeforeSigning ends the run if the reset would seal a range that it could not finish, or would miss its members.
func (l *loader) checkBeforeSigning(polled []surveyed, onPassed func()) {
	var named, silent, sampled []keyspace.Prefix
	for _, s := range polled {
		switch {
		case s.lacksQuorum():
			silent = append(silent, s.prefix)
		case s.servingCount >= s.route.Config().Quorum():
			sampled = l.Prefixes
		}
	}
	if l.MembersGone {
		named = l.Prefixes
	}
	l.runStep(StepCheck, named, l.checkSuccessors, func() {
		l.runStep(StepCheck, silent, l.driver.CheckReach, func() { l.runStep(StepCheck, sampled, l.driver.CheckReady, onPassed) })
	})
}

// checkSuccessors fails for good if the members of prefix only seem to be gone, because their proof is revoked.
func (l *loader) checkSuccessors(prefix keyspace.Prefix, onDone func(error)) {
	l.driver.CheckSuccessors(prefix, func(err error) {
		if errors.Is(err, reset.ErrRefused) {
			err = fmt.Errorf("%w: %w", ErrNotPermitted, err)
		}
		onDone(err)
	})
}
