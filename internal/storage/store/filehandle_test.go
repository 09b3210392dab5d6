package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileHandlesTellAChangeOfOwnerFromACopy(t *testing.T) {
	for command, isCopy := range map[string]bool{
		"chown -R $(id -u):$(id -g) store":                    false,
		"cp -a store copy && rm -r store && cp -a copy store": true,
	} {
		directory := t.TempDir()
		f := writeOriginal(t, directory).reopen(t)
		saved := Fingerprints{Marker: f.files.readHandleFingerprint(), Files: f.fingerprints.Files}
		if saved.Marker == "" {
			t.Skip("the file system has no file handles")
		}
		runShell(t, directory, command)
		f = f.reopen(t)
		f.writeFingerprints(saved)
		evidence, err := f.files.readEvidence()
		require.NoError(t, err)
		evidence.Fingerprints.Marker = f.files.readHandleFingerprint()
		require.Equal(t, isCopy, f.detectRestore(evidence, evidence.MarkerOffset), command)
	}
}
