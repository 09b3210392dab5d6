// Package capabilities describes what a build can do, and decides when a group may rely on that.
package capabilities

import (
	"fmt"
	"regexp"
	"runtime/debug"
	"sync"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Set has one bit for each optional feature. A bit is never reused, and bits 0 and 1 are retired.
type Set uint64

// Supported holds the optional features of this build. Each has an entry in names.
const Supported Set = 0

const (
	maxVersionLength = 64
	unknownVersion   = "unknown"
)

var (
	// version is set by the linker.
	version string

	names          = map[Set]string{}
	versionPattern = regexp.MustCompile(`^[\w.+()/-]+$`)
)

// ListNames returns the names of the features in s, with "bitN" for those of newer builds.
func (s Set) ListNames() []string {
	list := []string{}
	for bit := range 64 {
		if name, isKnown := names[s&(1<<bit)]; isKnown {
			list = append(list, name)
		} else if s&(1<<bit) != 0 {
			list = append(list, fmt.Sprint("bit", bit))
		}
	}
	return list
}

// Build is what a peer advertises when it registers. It is not verified.
type Build struct {
	Version      string
	Capabilities Set
}

// Code implements wire.Value. A decoded version is safe to print.
func (b *Build) Code(c *wire.Codec) {
	wire.Uint(c, &b.Capabilities)
	c.String(&b.Version, maxVersionLength)
	if c.IsDecoding() {
		b.Version = sanitizeVersion(b.Version)
	}
}

func sanitizeVersion(text string) string {
	if !versionPattern.MatchString(text) {
		return unknownVersion
	}
	return text[:min(len(text), maxVersionLength)]
}

// GetVersion returns the version of Pollen, also inside an application that embeds it.
var GetVersion = sync.OnceValue(func() string {
	if build, found := debug.ReadBuildInfo(); found && version == "" {
		for _, module := range append(build.Deps, &build.Main) {
			if module.Path == "pollen.example/pollen" {
				return sanitizeVersion(module.Version)
			}
		}
	}
	return sanitizeVersion(version)
})

// Support counts the members of a group that have advertised a capability, and those that have
// advertised a build without it. The others have failed, or are not registered.
type Support struct{ CapableCount, IncapableCount int }

// IsEnough reports whether config should use the feature, given whether it does now. Incapable
// members use up the margin for failures, so they may have a third of it to start the feature, and
// two thirds to keep it. Failed members are replaced, so they do not end it.
func (s Support) IsEnough(config *ring.Config, isActive bool) bool {
	if isActive {
		return 3*s.IncapableCount <= 2*config.FaultLimit()
	}
	return 3*s.IncapableCount <= config.FaultLimit() && s.CapableCount >= config.Quorum()
}
