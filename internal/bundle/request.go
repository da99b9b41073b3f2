package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vanterra/mist/internal/pki"
	"github.com/vanterra/mist/internal/textfile"
	"github.com/vanterra/mist/internal/topology"
)

// CreateRequest returns the certificate request of the router in directory. It generates KeyFile if
// there is none, and never replaces one.
func CreateRequest(directory, name string) ([]byte, error) {
	if err := topology.ValidateName(name); err != nil {
		return nil, fmt.Errorf("router name: %w", err)
	}
	path := filepath.Join(directory, KeyFile)
	key, err := pki.ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = pki.GenerateKey()
		var encoded []byte
		if encoded, err = pki.EncodeKey(key); err != nil {
			return nil, err
		}
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		err = textfile.WritePrivate(path, encoded)
	}
	if err != nil {
		return nil, err
	}
	return pki.CreateRequest(name, key)
}
