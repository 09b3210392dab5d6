//go:build unix && !linux && !darwin

package store

import (
	"os"
	"time"
)

func readBirthTime(*os.File) time.Time { return time.Time{} }

func hasTransientInodes(*os.File) bool { return false }
