package textfile

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Windows cannot rename a file while a reader or a virus scanner has it open. The retries take about 1 s.
const (
	firstRenameDelay = time.Millisecond
	maxRenameDelay   = 512 * time.Millisecond
)

// ReplacePrivate is [WritePrivate], but replaces a symbolic link itself. It calls checkPrecondition once the
// temporary file exists, and writes nothing if that fails.
func ReplacePrivate(path string, contents []byte, checkPrecondition func() error) error {
	file, err := createPrivateFile(drawTemporaryPath(path), windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL)
	if err != nil {
		return err
	}
	err = checkPrecondition()
	if err == nil {
		_, err = file.Write(contents)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = renameDurably(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// Remove removes a file durably. A missing file is no error. Windows can flush a rename, but no deletion.
func Remove(path string) error {
	temporaryPath := drawTemporaryPath(path)
	if err := renameDurably(path, temporaryPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.Remove(temporaryPath)
}

func drawTemporaryPath(path string) string {
	return filepath.Join(filepath.Dir(path), fmt.Sprintf(".%s%d", filepath.Base(path), rand.Uint64()))
}

func renameDurably(oldPath, newPath string) error {
	source, sourceErr := windows.UTF16PtrFromString(oldPath)
	target, targetErr := windows.UTF16PtrFromString(newPath)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	for delay := firstRenameDelay; ; delay *= 2 {
		err := windows.MoveFileEx(source, target, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		if err == nil {
			return nil
		}
		if isOpen := errors.Is(err, windows.ERROR_ACCESS_DENIED) || errors.Is(err, windows.ERROR_SHARING_VIOLATION); !isOpen || delay > maxRenameDelay {
			return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
		}
		time.Sleep(delay)
	}
}

// createPrivateFile opens an unshared file for writing. The access control list of a new one has only the user.
func createPrivateFile(path string, disposition, flags uint32) (*os.File, error) {
	name, nameErr := windows.UTF16PtrFromString(path)
	user, userErr := windows.GetCurrentProcessToken().GetTokenUser()
	if err := errors.Join(nameErr, userErr); err != nil {
		return nil, err
	}
	descriptor, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")")
	if err != nil {
		return nil, err
	}
	attributes := windows.SecurityAttributes{SecurityDescriptor: descriptor}
	attributes.Length = uint32(unsafe.Sizeof(attributes))
	handle, err := windows.CreateFile(name, windows.GENERIC_WRITE, 0, &attributes, disposition, flags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}
