// Package capabilities describes a build: its version, and the optional features that it has.
package capabilities

import (
	"fmt"
	"regexp"
	"runtime/debug"
	"sync"

	"pollen.example/pollen/internal/format/wire"
)

// Set has one bit for each optional feature. A bit is never reused, and bits 0 and 1 are retired.
type Set uint64

// Supported holds the optional features of this build. Each has an entry in names.
const Supported Set = 0

const (
	maxVersionLength = 64
	// UnknownVersion stands for a missing or unprintable version.
	UnknownVersion = "unknown"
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
		return UnknownVersion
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
