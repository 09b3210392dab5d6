// Package layout_test checks the direction of the imports between the areas under internal, and one rule of style.
package layout_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "pollen.example/pollen/internal/"

// importedAreas lists the other areas that the packages of each area may import, as in docs/architecture.md.
var importedAreas = map[string][]string{
	"base":       {},
	"format":     {"base"},
	"network":    {"base", "format"},
	"storage":    {"base", "format", "network"},
	"client":     {"base", "format", "network"},
	"serving":    {"base", "format", "network", "storage"},
	"membership": {"base", "format", "network", "storage", "serving"},
	"control":    {"base", "format", "network", "storage", "serving", "membership"},
	"host":       {"base", "format", "network", "storage", "serving", "membership", "control", "client"},
	"operator":   {"base", "format", "network", "storage", "serving", "membership", "control", "client", "host"},
}

func getArea(importPath string) (area string, isInternal bool) {
	relativePath, isInternal := strings.CutPrefix(importPath, internalPrefix)
	area, _, _ = strings.Cut(relativePath, "/")
	return area, isInternal
}

func TestAreasImportOnlyTheAreasBelowThem(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internalPrefix+"...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		area, _ := getArea(paths[0])
		if area == "testnet" {
			continue
		}
		require.Contains(t, importedAreas, area, "package %s is in no area", paths[0])
		for _, path := range paths[1:] {
			importedArea, isInternal := getArea(path)
			if isInternal && importedArea != area && !slices.Contains(importedAreas[area], importedArea) {
				t.Errorf("%s imports %s, but area %s may import only %v", paths[0], path, area, importedAreas[area])
			}
		}
	}
}
