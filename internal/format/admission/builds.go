package admission

import (
	"cmp"
	"slices"
	"unique"

	"pollen.example/pollen/internal/format/capabilities"
)

// maxListedBuilds limits the rows of a status and the series of a metric, because peers choose their versions.
const maxListedBuilds = 16

// BuildCount is the number of responsive peers that have advertised Build.
type BuildCount struct {
	Build     capabilities.Build
	PeerCount int
}

// buildHandle lets all entries of one build share it.
type buildHandle = unique.Handle[capabilities.Build]

// GetBuild returns what the peer has advertised last.
func (e *Entry) GetBuild() capabilities.Build { return e.build.Value() }

// SetBuild records what the peer has advertised.
func (e *Entry) SetBuild(build capabilities.Build) { e.build = unique.Make(build) }

// listBuilds returns the most common builds first, and the rarest together in one last row.
func listBuilds(peerCounts map[buildHandle]int) (builds []BuildCount) {
	for handle, peerCount := range peerCounts {
		builds = append(builds, BuildCount{handle.Value(), peerCount})
	}
	slices.SortFunc(builds, func(a, b BuildCount) int {
		return cmp.Or(b.PeerCount-a.PeerCount, cmp.Compare(a.Build.Version, b.Build.Version), cmp.Compare(a.Build.Capabilities, b.Build.Capabilities))
	})
	if len(builds) <= maxListedBuilds {
		return builds
	}
	// No peer can advertise a version with a space.
	rest := BuildCount{Build: capabilities.Build{Version: "other versions"}}
	for _, rare := range builds[maxListedBuilds:] {
		rest.PeerCount += rare.PeerCount
	}
	return append(builds[:maxListedBuilds:maxListedBuilds], rest)
}
