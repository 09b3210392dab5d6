package store

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// fileBasicInfo is FILE_BASIC_INFO of the Windows API.
type fileBasicInfo struct {
	createdAt, _, modifiedAt, changedAt windows.Filetime
	_                                   uint64
}

func readMetadata(file *os.File) (fileMetadata, error) {
	var identifiers windows.ByHandleFileInformation
	var times fileBasicInfo
	handle := windows.Handle(file.Fd())
	err := errors.Join(
		windows.GetFileInformationByHandle(handle, &identifiers),
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&times)), uint32(unsafe.Sizeof(times))),
	)
	inode := uint64(identifiers.FileIndexHigh)<<32 | uint64(identifiers.FileIndexLow)
	return fileMetadata{inode, time.Unix(0, times.createdAt.Nanoseconds()), time.Unix(0, times.modifiedAt.Nanoseconds()), time.Unix(0, times.changedAt.Nanoseconds())}, err
}
