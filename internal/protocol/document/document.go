// Package document defines the signed, versioned updates that routers pass to each other. A document is a
// manifest and one part for each audience. Any router may carry any part, so its signer encrypts it.
package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// fileHeader starts a file, and states its format version.
const fileHeader = "mist update 1\n"

// MaxFileSize bounds the result of [Document.Encode].
const MaxFileSize = len(fileHeader) + 6 + topology.MaxManifestSize + topology.MaxContentSize

// GetFileName returns the name under which the authority writes, and a router stores, a document of kind.
func GetFileName(kind topology.DocumentKind) string { return kind.String() + ".update" }

// Part is the ciphertext for one audience.
type Part struct {
	Audience topology.Audience
	Contents []byte
}

// Document is a verified manifest with all of its blocks, or with those of one router's scope. It is
// immutable once it has them.
type Document struct {
	*topology.Manifest
	SignedManifest []byte
	// Contents is parallel to Blocks. A block that is not held is nil.
	Contents [][]byte
}

// Sign returns the document that consists of parts.
func Sign(signer topology.Signer, kind topology.DocumentKind, version uint64, parts []Part) (_ *Document, err error) {
	d := &Document{Manifest: &topology.Manifest{Kind: kind, Version: version}}
	for _, part := range parts {
		for contents := range slices.Chunk(part.Contents, topology.MaxBlockSize) {
			d.Blocks = append(d.Blocks, topology.Block{Audience: part.Audience, Size: len(contents), Digest: sha256.Sum256(contents)})
			d.Contents = append(d.Contents, contents)
		}
	}
	d.SignedManifest, err = signer.SignManifest(d.Manifest)
	if err != nil {
		return nil, err
	}
	return d, nil
}

// VerifyManifest returns a document that has no block yet, if the router with view trusts its signer.
func VerifyManifest(signed []byte, kind topology.DocumentKind, view *topology.View) (*Document, error) {
	manifest, err := topology.VerifyManifest(signed, view.Authorities)
	if err != nil {
		return nil, fmt.Errorf("update: %w", err)
	}
	if manifest.Kind != kind {
		return nil, fmt.Errorf("update has a manifest of kind %s, expected %s", manifest.Kind, kind)
	}
	return &Document{manifest, bytes.Clone(signed), make([][]byte, len(manifest.Blocks))}, nil
}

// AddBlock keeps contents as the block at index, and reports true, if the manifest has its digest.
func (d *Document) AddBlock(index int, contents []byte) bool {
	isAuthentic := sha256.Sum256(contents) == d.Blocks[index].Digest
	if isAuthentic {
		d.Contents[index] = contents
	}
	return isAuthentic
}

// IsInScope reports whether router stores the blocks of audience. Spines and lighthouses store all,
// because they pass documents between regions. A portal or relay stores only what its region reads.
func IsInScope(audience topology.Audience, router *topology.Router) bool {
	return router.Level >= topology.Spine || audience.Level == topology.Relay && (audience.Group == 0 || audience.Group == router.Group)
}

// RestrictToScope drops the blocks that router does not store.
func (d *Document) RestrictToScope(router *topology.Router) {
	for index, block := range d.Blocks {
		if !IsInScope(block.Audience, router) {
			d.Contents[index] = nil
		}
	}
}

// Digest identifies a document by its contents. A version does not, because an authority that was restored from a backup signs it again.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ComputeDigest returns the hash of the signed manifest, which covers every block.
func (d *Document) ComputeDigest() Digest { return sha256.Sum256(d.SignedManifest) }

// ReadKindAndDigest returns the kind that an update file claims and its digest, without verifying it.
func ReadKindAndDigest(encoded []byte) (kind topology.DocumentKind, digest Digest, isFound bool) {
	var f file
	body, hasHeader := bytes.CutPrefix(encoded, []byte(fileHeader))
	isFound = hasHeader && codec.Parse(body, f.transcode)
	return f.kind, (&Document{SignedManifest: f.manifest}).ComputeDigest(), isFound
}

// IsWhole reports whether the document has every block.
func (d *Document) IsWhole() bool {
	return !slices.ContainsFunc(d.Contents, func(contents []byte) bool { return contents == nil })
}

// GetVersion returns zero for a nil document.
func (d *Document) GetVersion() uint64 {
	if d == nil {
		return 0
	}
	return d.Version
}

// GetPart returns a copy of the part for exactly that audience. It is empty if there is none.
func (d *Document) GetPart(audience topology.Audience) []byte {
	var blocks [][]byte
	for index, block := range d.Blocks {
		if block.Audience == audience {
			blocks = append(blocks, d.Contents[index])
		}
	}
	return slices.Concat(blocks...)
}

// file is the stored form of a Document.
type file struct {
	kind             topology.DocumentKind
	isWhole          bool
	manifest, blocks []byte
}

func (f *file) transcode(c *codec.Codec) {
	codec.Uint8(c, &f.kind)
	c.Require(f.kind < topology.DocumentKindCount)
	c.Bool(&f.isWhole)
	manifestSize := uint32(len(f.manifest))
	codec.Uint32(c, &manifestSize)
	c.Slice(&f.manifest, int(min(manifestSize, topology.MaxManifestSize+1)))
	c.Rest(&f.blocks)
}

// Encode returns the contents of an update file.
func (d *Document) Encode() []byte {
	encoded := codec.Append([]byte(fileHeader), (&file{kind: d.Kind, isWhole: d.IsWhole(), manifest: d.SignedManifest}).transcode)
	return slices.Concat(append([][]byte{encoded}, d.Contents...)...)
}

// IsUpdateFile reports whether encoded starts like the result of [Document.Encode].
func IsUpdateFile(encoded []byte) bool { return bytes.HasPrefix(encoded, []byte(fileHeader)) }

// Parse verifies an update file that is whole, or has the scope of the router with view. The result aliases
// encoded.
func Parse(encoded []byte, view *topology.View) (*Document, error) {
	body, hasHeader := bytes.CutPrefix(encoded, []byte(fileHeader))
	if !hasHeader {
		return nil, fmt.Errorf("not an update file of this version of mist: it does not start with %q", fileHeader)
	}
	var f file
	if !codec.Parse(body, f.transcode) {
		return nil, errors.New("update is truncated or corrupt: it has no complete manifest")
	}
	d, err := VerifyManifest(f.manifest, f.kind, view)
	if err != nil {
		return nil, err
	}
	for index, block := range d.Blocks {
		if !f.isWhole && !IsInScope(block.Audience, &view.Self) {
			continue
		}
		if len(f.blocks) < block.Size || !d.AddBlock(index, f.blocks[:block.Size]) {
			return nil, fmt.Errorf("update is truncated or corrupt: block %d of %d does not match its digest", index+1, len(d.Blocks))
		}
		f.blocks = f.blocks[block.Size:]
	}
	if len(f.blocks) > 0 {
		return nil, fmt.Errorf("update is corrupt: %d bytes follow its last block", len(f.blocks))
	}
	return d, nil
}
