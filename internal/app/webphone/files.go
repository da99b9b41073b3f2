package webphone

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/google/renameio/v2"
)

// AssetDirectory holds the files whose names have their hash, and which therefore never change.
const AssetDirectory = "assets"

// ChecksumFile lists the other files for sha256sum.
const ChecksumFile = "SHA256SUMS"

// Files maps each slash-separated path of a build to its contents.
type Files map[string][]byte

// addAsset adds contents under name and its hash, and returns the path.
func (f Files) addAsset(name string, contents []byte) string {
	extension, digest := path.Ext(name), sha256.Sum256(contents)
	assetPath := fmt.Sprintf("%s/%s-%x%s", AssetDirectory, strings.TrimSuffix(name, extension), digest[:8], extension)
	f[assetPath] = contents
	return assetPath
}

// addMatches adds the files of source that match pattern.
func (f Files) addMatches(source fs.FS, pattern string) error {
	paths, err := fs.Glob(source, pattern)
	for _, path := range paths {
		if err == nil {
			f[path], err = fs.ReadFile(source, path)
		}
	}
	return err
}

func (f Files) listPaths() []string { return slices.Sorted(maps.Keys(f)) }

// FormatChecksums returns the contents of ChecksumFile.
func (f Files) FormatChecksums() (text []byte) {
	for _, path := range f.listPaths() {
		text = fmt.Appendf(text, "%x  %s\n", sha256.Sum256(f[path]), path)
	}
	return text
}

// AddCompressedCopies adds a .br and a .gz file for each file but the images, which web servers can send in its place.
func (f Files) AddCompressedCopies() error {
	const maxBrotliWindowBits = 24
	for _, name := range f.listPaths() {
		if path.Ext(name) == ".png" {
			continue
		}
		var brotliOutput, gzipOutput bytes.Buffer
		gzipWriter, _ := gzip.NewWriterLevel(&gzipOutput, gzip.BestCompression) // It fails only for an invalid level.
		brotliWriter := brotli.NewWriterOptions(&brotliOutput, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: maxBrotliWindowBits})
		_, err := io.MultiWriter(brotliWriter, gzipWriter).Write(f[name])
		if err := errors.Join(err, brotliWriter.Close(), gzipWriter.Close()); err != nil {
			return fmt.Errorf("compress %s: %w", name, err)
		}
		f[name+".br"], f[name+".gz"] = brotliOutput.Bytes(), gzipOutput.Bytes()
	}
	return nil
}

// Write stores the files in directory, and keeps its others. Each is replaced atomically and the assets come before
// the scripts and the page that name them, so a web server may be serving directory.
func (f Files) Write(directory string) error {
	for _, name := range f.listPaths() {
		path := filepath.Join(directory, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil { //nolint:gosec // The web server must read it.
			return err
		}
		if err := renameio.WriteFile(path, f[name], 0o644); err != nil {
			return err
		}
	}
	return nil
}
