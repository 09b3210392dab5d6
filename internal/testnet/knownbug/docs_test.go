package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A test that calls this package through a helper must have the prefix TestKnownBug.
func TestDocsNameExactlyTheExpectedFailures(t *testing.T) {
	repository, namePattern := os.DirFS("../../.."), regexp.MustCompile(`\bTest[A-Z]\w+`)
	var expectedNames []string
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(path, "_test.go") {
			return nil // Other tests create and remove files meanwhile.
		}
		require.NoError(t, err)
		source, err := fs.ReadFile(repository, path)
		for _, function := range strings.Split(string(source), "\nfunc ") {
			if strings.HasPrefix(function, "TestKnownBug") || strings.HasPrefix(function, "Test") && strings.Contains(function, "knownbug"+".Expect") {
				expectedNames = append(expectedNames, namePattern.FindString(function))
			}
		}
		return err
	}))
	var documentedNames []string
	for _, path := range []string{"README.md", "docs/guarantees.md"} {
		page, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		documentedNames = append(documentedNames, namePattern.FindAllString(string(page), -1)...)
	}
	assert.ElementsMatch(t, expectedNames, documentedNames)
}
