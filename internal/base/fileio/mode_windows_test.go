package fileio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/windows"
)

func TestPrivateFilesGrantNoGroupAccess(t *testing.T) {
	for _, writeFile := range []func(string, []byte, os.FileMode) error{Create, Replace} {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, writeFile(path, []byte("secret"), PrivateMode))
		descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
		require.NoError(t, err)
		// Everyone, users, authenticated users and administrators.
		require.NotRegexp(t, `;(WD|BU|AU|BA)\)`, descriptor.String())
	}
}
