//go:build !linux

package process

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

var errPlatform = errors.New("scenarios with real processes need Linux: use simulate on this system")

func checkPlatform() error { return errPlatform }

func startProcess(*exec.Cmd, bool) error { return errPlatform }

func signalSuspension(*os.Process, bool) error { return errPlatform }

func failFileWrites() error { return errPlatform }

func measureResources() (memoryBytes uint64, cpuTime time.Duration) { return 0, 0 }

func readHostClock() time.Duration { return 0 }

func mapExecutableInHugePages() {}

func readCPUTime(int) time.Duration { return 0 }
