package fileio

import (
	"os"

	"golang.org/x/sys/windows"
)

// restrictAccess replaces the inherited access list of a private file with one that names only the user.
func restrictAccess(file *os.File, mode os.FileMode) error {
	if mode != PrivateMode {
		return nil
	}
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	descriptor, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")")
	if err != nil {
		return err
	}
	accessList, _, err := descriptor.DACL()
	if err != nil {
		return err
	}
	const fields = windows.DACL_SECURITY_INFORMATION | windows.PROTECTED_DACL_SECURITY_INFORMATION
	return windows.SetNamedSecurityInfo(file.Name(), windows.SE_FILE_OBJECT, fields, nil, nil, accessList, nil)
}
